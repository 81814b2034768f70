# Words with Kangxi radicals no longer matched

**Found by** an independent tester of the stores (a model), in the unreleased fix for symbols that joined a word.

**Symptom.** Text that is copied from a PDF often has a radical in place of the ideograph that looks the same. `日本` no longer found such a page,
and `10kg` no longer found `10㎏`.

**Cause.** Unicode classifies both as symbols, so the analyzer separated them from their word before it normalized them.

**Fix.** Han characters and the CJK compatibility block are not separated.

**Test.** Three rows of `AnalysisTest`.
