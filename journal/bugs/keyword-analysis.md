# Keywords missed matches and gave wrong ones

**Found by** an independent tester of keyword search (a model).

**Symptom.** `exception` did not find `IOException`, nor `acme` `ACME™`. Words with combining marks, emoji below U+10000 and a part at
character 255 of an identifier were not found. `15` found "1.5 mg", and ⚠️ found ❤️.

**Cause.** Assumptions about Lucene's filters that nobody had checked. `WordDelimiterGraphFilter` splits only from lower to upper case,
concatenates digits, and takes an emoji for a delimiter but its variation selector for a letter. `ASCIIFoldingFilter` knows only precomposed
Latin letters. The tokenizer divides tokens at 255 characters. NFKC turned ™ and ¹ into letters and digits of the word before them.

**Fix.** `IdentifierFilter` and `AccentFilter` take over those steps, and symbols and emoji are separated before NFKC. The usual rule, a
split before every upper-case letter that a lower-case one follows, was rejected: `IPv6` would find "I", and `NVMe` "me". Accents are
removed after the stop words, or `thé` would be dropped as "the". The parts of a decimal still match, as those of a version must.
The first version concatenated no pair of numbers, so `5551234` stopped finding `555-1234`. Pairs of at least three and four digits, and
thousands after an apostrophe, are concatenated again.

**Test.** `AnalysisTest`, and `KeywordAvailabilitySimulationTest.postingsOfAnEarlierFormatAreBuiltAgainWithoutASearch`.

**Cost.** `KEYWORD_POSTINGS` has version 2. At its first start, a replica deletes older postings and builds them again, and keyword searches
of large workspaces are `partial` meanwhile.

**Relevance.** `RelevanceTest` ran once on `e4d6857` and once with this fix and that of [the fusion](hybrid-drops-tied-matches.md), on
Debian's `linux-doc-6.1` 6.1.197. The nDCG@10 of the mode `keyword` was the same for all five kinds of query, with a mean of 0.9027. That of
`hybrid` went from 0.9093 to 0.9100. The SciFact data was not available.
