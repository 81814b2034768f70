# `recover` rejected the manual's arguments, and reported a false success

**Found by** independent testers of the log and of the operator's tools (models), on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `--lost-node b.example.com` was refused | A node's default name is its address, with the port | A host with one node names it, and the error lists the known names | `ClusterDiscoveryTest` |
| `--config` failed on the workstation | The nodes' file names `ca.pem`, which is in `tls` there | If that file is missing, `recover` and `quarantine` use `WORTHWISE_CA_FILE`, as the other commands do | `TlsClusterTest` |
| `--trust-disks` exited with 0 while two of three nodes were down | It counted only replicas that wait under the restart rule, so a group without a starting replica looked healthy | Before it reports success, it checks that every known group has a leader or an intact majority | `LostNodeRecoveryTest.trustInDisksReports*` |

**Cost.** That failure takes 20 s to report, like the others of `--trust-disks`.
