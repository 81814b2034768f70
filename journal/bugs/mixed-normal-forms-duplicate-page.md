# Directories in different normal forms duplicated a page

**Found by:** an independent tester of the clients and the gateway (a model).

**How it showed:** A restricted page had one directory in NFC and another in NFD. An import of the path in NFC created a second, public page.

**Cause:** The probes varied the form of all directories together.

**Fix:** They vary each name. Directories above the last five accented names still share one form, which bounds a page at 64 probes.

**Test:** `ImportFailureTest.updatesThePageWhoseDirectoriesHaveMixedNormalForms`.

**Cost:** Twice the probes for each further accented directory.
