# `drain` refused a node's host

**Found by** an independent tester of the manual (a model), on real processes.

**How it showed.** `drain c.example.com` failed with "no node is named", although `recover --lost-node` accepts a host.

**Cause.** The drain had a lookup of its own, by name only.

**Fix.** It uses the lookup of `recover`: by name or address, and else by a host that has only one node.

**Test.** `ControllerServiceTest.drainsANodeByItsHost`.

**Cost.** None.
