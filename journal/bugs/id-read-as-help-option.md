# `delete -hXy3` printed the help and exited with 0

**Found by:** an independent tester of the clients (a model).

**How it showed:** The page with that ID stayed live.

**Cause:** The parser took `-h` from the start of the ID, and reports no unknown argument once help is requested.

**Fix:** An unknown argument is wrong usage also beside `-h`, and the message names `--`.

**Test:** `WorthwiseMainTest.idThatStartsLikeTheHelpOptionIsWrongUsage`.

**Cost:** None.
