# A starting gateway ignored `max_chunks`, and a resumed one refused too much

**Found by** independent testers of the request paths and of overload (models).

**How it showed.** A gateway with an empty or outdated data directory acknowledged hundreds of puts above a quota. After a pause of 10 s, a gateway answered `rate_limited` for 17 s to a workspace at 80% of its rate.

**Causes.** Nothing waited for the first fetch of the limits. The other gateways' reports waited in the paused node's socket, and were all charged as current.

**Fix.** After a start, puts and batches wait until the gateway has the controller's limits, or a heartbeat has failed. Reports are now answered, and a node that has answered none for 1 s gets empty ones.

**Tests.** `TenantSimulationTest.startingGatewayEnforces*` and `resumedGatewayDoesNotCharge*`.

**Cost.** A gateway that starts without a controller delays its first puts by up to 3 s, and then uses its saved limits. Each report has a response.

**Open.** Each gateway has a whole bucket, so a burst at three of them is three times the stated one. Dividing the bucket would refuse a burst at one gateway, and the alternative is a round trip before each limited request.
