# One missing list of keys blocked every restore

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** Every object with documents was intact, but each restore point of a destroyed cluster failed, with every option.

**Cause.** A list of keys or of limits is written once and shared by all restore points until it changes. [An earlier fix](damaged-key-list-strands-take-over.md) tolerated only the damage of a later list of keys.

**Fix.** The documents are restored without the damaged list, and the result says so. `backup verify` still names it.
A new tester (a model) showed that a resumed take-over omitted that sentence, and that a drill without keys could not take over. The first now reads the lists again, and the second is refused only if the cluster has a key.

**Test.** `RestoreGuardsSimulationTest.restoresTheDocumentsWithoutAMissingListOfTheController`.

**Cost.** Such a restore needs new keys or limits.
