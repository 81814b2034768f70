# An early SIGHUP ended the node, and `bin/package` used the default JDK

**Found by** independent testers of the tools and of the object store (models).

**How it showed.** A reload in the first 0.4 s ended the node in a way that systemd does not restart. `bin/package` failed where `java` was version 17.

**Cause.** The launcher runs a helper JVM before the node installs its handler. `bin/package` called Maven without selecting a JDK.

**Fix.** The launcher ignores SIGHUP, and the node installs its handler before it reads its settings, so no change is missed. The unit restarts a node that a signal reaches even before the launcher's first line. `bin/package` selects the JDK like the other scripts.

**Test.** `ScriptTest.serviceUnitStartsANode*` sends the signal. `bin/package` was run once where `java` is 17, and has no test, because that would need a second build.

**Cost.** None.
