# The backlog of an embedder's outage drained one chunk at a time

**Found by** `DegradedEmbedderTest.crashesByAnotherNodeNeverExtendABackoff`, whose seed 29 failed after unrelated changes had shifted its schedule.

**How it showed.** Another node's page crashed the server three times. Five seconds after the last restart, a harmless workspace still lagged: its chunks were embedded singly, 20 a second.

**Cause.** Each failed batch is halved, also during an outage, in which every batch fails. A workspace whose call coincided with a crash may have only one such call in flight.

**Fix.** When an outage ends, the waiting chunks get the full batch size again, unless they have failed alone or their document is suspected of the crash.

**Test.** That one, unchanged.
