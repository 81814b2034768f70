# A damaged name length dropped a page, and a damaged Zip64 offset aborted the import

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With a name length of 0 in the last entry of the central directory, `import` applied 2 of 3 pages and exited with 0.
With a negative Zip64 offset in one inner archive, it printed `error: null` and did not import the intact next part.

**Cause.** Entries whose name is empty or ends in `/` were dropped as directories before the comparison with their local headers.
The library seeks to a Zip64 offset without checking its sign, and throws `IllegalArgumentException`.

**Fix.** The names of directories are compared too. The exception is reported as an unreadable archive, and the import continues.

**Tests.** `ImportFailureTest.reportsANameLengthThatTurnsAPageIntoADirectory` and `continuesAfterAPartWithANegativeZip64Offset`.

**Cost.** A few small reads for each directory. A damaged directory name gives exit code 1, although no page is lost.
