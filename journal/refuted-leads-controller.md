# Leads about the controller that needed no fix

A model settled these by reading the code, unless a test is named.

| Lead | Result |
|---|---|
| A drain has no stall timeout | True, and intended. Each of its copies is planned again after `operation.stall_timeout`. A drain that failed would let the planner move data back, and one that succeeded would claim an erasure that had not happened. Its status names what it waits for, and stopping the emptied node ends it. The one endless drain that was found had [another cause](bugs/controller-database-without-record.md) |
| An only seed waits after `recover --controller` and a restart | Gone with [the history file's log position](bugs/former-members-start-a-second-controller.md). `ControllerHistoryTest` restarts it before the next heartbeat |
