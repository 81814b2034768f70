# A search below the limit on metadata got 413

**Found by** reading `CandidateJoin.readRows`, and reproduced in the simulator with altered responses.

**How it showed.** A search whose rows had 59 MiB got 413 for the limit of 60 MiB. So did one whose rows grew from 20 to 40 MiB over three attempts.

**Cause.** The limit counted reservations. Those of all attempts were added up, and each had an eighth to spare.

**Fix.** The limit counts the size that the store last reported for each group of rows. A retry releases the reservation of the attempt before it.

**Test.** `SearchRefillSimulationTest.appliesTheLimitOnMetadataToTheLastReportedSize`.
