# A resend of `import` applied twice, or undid a later line

**Found by:** independent testers of the clients and of the operator's tools (models).

**How it showed:** With a paused gateway, `import` exited with 0, and the abandoned first line of an ID then undid its last: a
deleted page returned and a restricted one became public. After a 504, a resend wrote a page into a workspace that had been
deleted and reopened, or over another client's edit.

**Cause:** A restore had no condition, and an acknowledged resend was taken to settle the first attempt.

**Fix:** A restore takes `if_unchanged_since`, a version of the workspace, and the log refuses to change a document that has
changed or lost its workspace since. All attempts after an unknown outcome carry one value. Whichever applies first raises the
document's version above it, and so does any later write. A resend that finds its own content is acknowledged as unchanged.

The first design began with 0 and learned the value from a 412. It fails every changed page whose very first request is lost,
because an old version then looks like a concurrent edit. So the import first sends an empty patch whose `if_version` cannot hold,
and takes `committed_version` from its 412. A `GET` would need the scope `read` and a request for each workspace.
`if_deleted_version` alone covers the reopening only, and never resending would fail an import at each leader change.

**Test:** `TransferFaultTest.abandonedRestoreDoesNotUndoALaterLine`, `resendDoesNotOverwriteALaterEdit` and
`resendDoesNotApplyAfterAReopening`.

**On real processes:** The tester's script for the reopening still exits with 1. It withholds the response of the first request, which is now the empty patch.
The page is then written for the first time after the reopening, which is a valid order. A model ran a copy that withholds the response of the request that stored the
page. The resends got 412, the page stayed deleted, and `import` exited with 1 (one run).

**Cost:** A new field in log entries and in the wire protocol. One more request for a batch with a new workspace, which the
gateway's metrics count as a `version_mismatch`. `import` needs a cluster of its own release.
