# `put` reported a superseded text as saved

**Found by:** independent testers (models), two of whose checkers it misled.

**How it showed:** `put --source-version 1 --reader hr` after source version 2 printed "Saved", although only the readers changed.

**Cause:** Each field has its own source version, so the API answers 200 if any of them applies.

**Fix:** A put with both options reads the document back, and says if its text is not stored. `--json` still prints the API's
response. `import` was not affected, since a restore applies whole or not at all.

**Test:** `StoredValuesTest.supersededPutIsNotReportedAsSaved`.

**Cost:** One read for such a put.
