# Long CJK pages and renames delayed other workspaces by up to a minute

**Found by** a tester (a model), on real processes.

**How it showed.** One client put pages of 2 MB of Chinese, or renamed 40 pages of 1 MB again and again. The other workspaces of the text shard lagged by 18 to 60 s, and the client got no 429.

**Cause.** A replica reports nothing while it analyzes a page, and after 3 s `BulkWindow` took it for down. A rename counted as a few bytes and was never paced, although it can analyze the whole page again.

**Fix.** The timeout grows with the largest waiting change, and a slow step lowers the replica's rate. A rename counts as half of its text, and is paced unless its patch also sets readers.

**Result,** in one run of each script on a machine at a load average of 100:

| | Edits of others not searchable in 5 s | Their highest `lag_ms` |
|---|---|---|
| Renames | 0 of 360 | 1,230 |
| CJK pages | 5 of 300 | 12,698 |

A replica still analyzes one page in one task, so its other workspaces wait for that page. Four fifths of that time went to word filters that change no CJK token. `CjkBypass` now skips them, which lowers the CPU time for 2 MB
from 1.4 s to 0.4. The script then had 0 of 300 late edits, and a highest `lag_ms` of 1,614.

**Tests.** `LongPagePacingTest` and `CjkBypassTest`.
