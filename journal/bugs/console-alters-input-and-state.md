# The console altered a filter, and showed wrong causes and states

**Found by** an independent tester of the console (a model). The tests are in `ConsoleTest`, and the fixes have no cost.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `{"id":1234567890123456789}` found another page; a repeated key was dropped | The filter was parsed and serialized again | It is sent as typed | `sendsTheFilterAsTyped` |
| A key with a curly quote gave "The gateway does not answer" | `fetch` fails alike for a bad header and a bad connection | The character is named first | `namesACharacterThatNoKeyHas` |
| `.` as the workspace of the ranges gave "No status" | Two requests shared one error path | The error appears at its field. A search refuses `.` and `..`, which the browser would resolve | `namesAnInvalidWorkspaceIdAndKeepsTheStatus` |
| The console's stopped node showed as up | The last table was only dimmed | It is "unreachable", and the others "unknown" | `linksToOtherGatewaysWhenItsOwnStops` |
| Epoch 12 read "epoch 1" | A column of 92 px clipped it | Columns are as wide as their labels | `clipsNoLabelOfManyRanges` |
