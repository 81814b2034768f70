# A word of a compound matched only in its own letter case

**Found by** an independent tester of the clients and the gateway (a model).

**Symptom.** `oauth` did not find "OAuth-based", nor `ioexception` "java.io.IOException". Release `e4d6857` found both, so
[the new analysis](keyword-analysis.md) caused this. `github` missed "GitHub-hosted" in that release too.

**Cause.** `IdentifierFilter` emitted a whole identifier and its smallest parts, but none of the parts between those.

**Fix.** It divides at delimiters, then from lower to upper case, then after acronyms, and keeps the parts of each step.

**Test.** `AnalysisTest.matchesVariant`. The terms of 150,000 words from manuals and translations were also compared with the release's. In ASCII
words, every term that is gone joined two numbers.

**Cost.** One more term for each such part.
