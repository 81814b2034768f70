# A page with an inline image made keyword searches fail

- **Found by** an independent tester of the clients and the gateway (a model). It was a regression of [the new analysis](keyword-analysis.md), which
  [the pairs of parts](keyword-misses-two-parts-of-an-identifier.md) made worse.
- **Symptom.** With 3 MB of Base64 in one page, 12 of 12 keyword searches of its workspace got 503 on a loaded machine. Release `e4d6857` answered in 464 ms.
- **Cause.** `IdentifierFilter` ran four patterns with lookarounds over every mixed-case word. A scan checked its deadline only between documents.
- **Fix.** `CaseBoundaries` finds the boundaries in a loop, and a word with over six camel-case parts gets no pairs. A workspace scan without
  `min_version` checks its deadline for each chunk, and ends as incomplete.
- **Checked.** For 300,000 random words, the loop gave the same terms as the patterns, except in words with cased letters above U+FFFF. Analyzing 600 KB of
  Base64 took about 200 ms of CPU, against 570 ms before and 100 ms in the release, under varying load. In one run of the tester's script on a real
  process, at a load average of 100, all 12 searches got 200 in a median of 1,035 ms. One was `partial`.
- **Tests.** `TextScanTest`, and `AnalysisTest.wordWithManyPartsGetsNoPairs`. Virtual time stands still during a scan, so no test covers the deadline in `KeywordSearch`.
- **Cost.** Base64 is still about twice as slow as in the release, because it has more terms. A scan of the queue still checks its deadline only between documents.
