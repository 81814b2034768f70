# `resize` fails writes on two cores (open)

**Found by** the developers (models), running `bin/test` on its documented minimum.

`scenario resize --scale 0.002 --no-latency-limits --set node.memory=1GiB` on two pinned cores of a shared machine of 32, one run each:

| Build | Load average | 429 | 503 | 504 | No response in 15 s | All writes |
|---|---|---|---|---|---|---|
| Before | 24 to 77 | 604 | 4 | 68 | 53 | 10,448 |
| With the fixes for [429](bug-writes-refused-instead-of-waiting.md) and [504](bug-slow-leader-gives-unknown-outcomes.md) | 55 to 136 | 190 | 3 | 0 | 96 | 9,242 |

Both audits were clean.

**The rest is a lack of CPU.** Six cold nodes do not carry that rate on two such cores without any resize. In `bench --nodes all=6 --set
node.memory=1GiB --size 5000 --rate 50 --warmup 1s --duration 30s`, at a load average of 41 to 89, 388 of 1,578 writes failed: 71 with 429
and 317 by the client's timeout. The median acknowledgement took 8.2 s.

`ScenarioTest` is unchanged. No run had two idle cores.
