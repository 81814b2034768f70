# A useless key, limit, secret or certificate was accepted without a word

**Found by** an independent tester of the operator's tools (a model), on real processes.

**How it showed.** `key create --workspace a,b` made a key for one workspace of that name, and `limits set` accepted a mistyped ID. Without the secret file, `key administrator` printed a key that no cluster accepts. A node with another host's certificate started, and the errors blamed the network.

**Cause.** Nothing compared these inputs with the cluster. Only a reload checked the certificate.

**Fix.** `key create` refuses an ID with a comma unless that workspace exists. It and `limits` warn of any other absent workspace, because a key or limit may precede it. `key administrator` says when it has created the secret, and `recover` and `quarantine` create none. A node does not start with a certificate that its peers would reject. An only seed just warns, because it may have no peers.

**Test.** `UnknownWorkspaceTest.commandWarns*` and `keyForAList*`, `ScriptTest.nodeRefusesTheCertificate*` and `onlyTheAdministratorKey*`.

**Cost.** One read for each workspace, and one handshake in memory at a start with TLS. A node whose certificate has expired no longer starts.
