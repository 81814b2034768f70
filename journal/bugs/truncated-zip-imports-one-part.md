# A truncated zip of zips imported one part

**Found by:** an independent tester of the clients and the gateway (a model).

**How it showed:** 100 of 150 pages were missing, with exit code 0.

**Cause:** The library found the end record of an inner archive, and took all before it for a preamble.

**Fix:** An archive whose preamble starts with an entry is reported.

**Test:** `ImportFailureTest.reportsATruncatedArchive*`.

**Cost:** Concatenated archives are refused too.
