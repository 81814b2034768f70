# A restored copy acknowledged the repeat of an undone restriction

**Found by** a model, by reading. A developer (a model) showed it on real processes.

**How it showed.** After `PUT` 1 for `hr`, `PATCH` 2 of the title and an unversioned patch with the readers `*`, the repeat of `PUT` 1 got 409.
In an exported and imported copy it got 200, and the page stayed public.

**Cause.** A record lacked the row's [`readers_unversioned`](repeat-acknowledges-undone-restriction.md). A restore derived it from the row that it replaced.

**Fix.** `field_sources` carries the flag where it can affect a repeat, and a restore sets it unless the stored readers are newer.

**Limit.** A restore that differs only in the flag counts as unchanged. Replicas can disagree about the flag of an earlier release's entry, so it must not decide
whether a version is assigned.

**Test.** `TransferFaultTest.copyRefusesTheRepeatOfAnUndoneRestriction`.

**Cost.** 12 bytes in such a record, which earlier releases refuse.
