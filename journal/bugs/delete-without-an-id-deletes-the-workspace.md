# A delete line without `document_id` stood for its whole workspace

**Found by** an independent tester of the clients (a model).

**How it showed.** A feed had `{"workspace_id":"acme","deleted":true}`, as `JSON.stringify` writes it for an undefined ID. `import` silently skipped the workspace's earlier lines, and with `--overwrite` deleted the workspace.

**Cause.** Release `e4d6857` exported a deleted workspace as exactly that line, and its exports have no markers.

**Fix.** The line is invalid if the input has any document that lacks the layout of an export. An input of only such lines is identical to such an export, and is still read as one.

**Test.** `ImportSourceTest.deleteWithoutADocumentIdInAFeedDeletesNoWorkspace`.
