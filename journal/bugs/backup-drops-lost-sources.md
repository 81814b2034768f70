# A backup dropped the mark of lost source versions

**Found by:** an independent tester of the stores (a model).

**How it showed:** After a restore, the replay of an old patch made a restricted page public.

**Cause:** A record had no field for the mark.

**Fix:** `field_sources` carries it, and a restore sets it unless the stored row has source versions.

**Test:** `DamagedRowRepairTest.restoreCarriesTheMarkOfLostSources`.

**Cost:** Two fields in formats that were already raised. Earlier releases refuse such a record.
