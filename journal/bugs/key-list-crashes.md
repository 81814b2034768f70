# `key list` crashed on a key for all workspaces

**Found by:** an independent tester of the operator's tools (a model).

**How it showed:** After `key create` without `--workspace`, `key list` ended with a `NullPointerException`.

**Cause:** The API sends null for `workspace_ids`, and the Java record promises a list.

**Fix:** The client reads null as an empty list.

**Test:** `WorthwiseClientTest.keyForAllWorkspacesHasAnEmptyList`.

**Cost:** None.
