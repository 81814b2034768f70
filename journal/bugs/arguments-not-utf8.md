# The CLI merged arguments that were not UTF-8

**Found by:** an independent tester of the clients (a model).

**How it showed:** In Windows-1252, "Müller" and "Möller" became one ID and one reader with U+FFFD, and the command exited with 0.

**Cause:** The JVM replaces undecodable bytes of its arguments.

**Fix:** An argument with U+FFFD is wrong usage, unless `/proc/self/cmdline` shows that the caller gave that character. Refusing
it always would leave no way to delete a page that this bug created.

**Test:** `StoredValuesTest.argumentThatIsNotUtf8IsRefused`.

**Cost:** Other systems than Linux cannot pass a real U+FFFD in an argument.
