# `status` did not show which nodes were upgraded

**Found by** an independent tester of the operator's tools (a model), with one node of release 0.2.0 beside two of a later build.

**How it showed.** The manual said to finalize once every node shows the new version, but all three showed 0.2.0. `upgrade finalize` did refuse, and named the old node.

**Cause.** Nobody had raised the build's version after the release. And the finalization depends on the cluster versions that the nodes support.

**Fix.** The version is 0.3.0. During an upgrade, `status` also names the nodes that support no higher cluster version. The manual's step now waits for the line that says that the version can be raised.

**Test.** `RollingRestartTest.upgradesGoesBackAndFinalizes*`.

**Cost.** None. The build scripts now delete the previous jar, which the new version would otherwise have joined on the class path.
