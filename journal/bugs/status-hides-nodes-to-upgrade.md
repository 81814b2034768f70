# `status` did not show which nodes were upgraded

**Found by** an independent tester of the operator's tools (a model), with one node of release 0.2.0 beside two of a later build.

**How it showed.** The manual said to finalize once every node shows the new version, but all three showed 0.2.0. `upgrade finalize` did refuse, and named the old node.

**Cause.** The column has the build's version, which only a release raises. The finalization depends on the cluster versions that the nodes support.

**Fix.** During an upgrade, `status` names the nodes that support no higher cluster version. The manual's step now waits for the line that says that the version can be raised.

**Test.** `RollingRestartTest.upgradesGoesBackAndFinalizes*`.

**Cost.** None. An unreleased build still has the version of the last release.
