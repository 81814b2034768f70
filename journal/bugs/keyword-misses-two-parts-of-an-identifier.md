# `github` did not find "GitHubClient"

- **Found by** an independent tester (a model).
- **Symptom.** `GitHub` found that page and `github` did not, although matching ignores letter case. One real process showed that without the
  fix, and both queries found the page with it.
- **Cause.** The page had the terms `githubclient`, `git`, `hub` and `client`. A query in one case has no boundary to be divided at.
- **Fix.** A document also gets each pair of adjacent parts that only a change of case divides. Queries are analyzed as before.
- **Test.** `AnalysisTest.matchesVariant` and `ignoresDifferentWord`. `RelevanceTest` was not run again.
- **Cost.** Up to n - 1 more terms for an identifier of n parts, if n is at least 3. They count towards the chunk's length. `KEYWORD_POSTINGS`
  keeps version 2, which no release has written.
- **Base64.** The first version [slowed its analysis](inline-image-fails-keyword-searches.md), so a word with over six camel-case parts gets no pairs.

## Digits, longer runs and long titles

`oauth` still missed `OAuth2Client`, `getusername` missed `getUserNameById`, and a title beyond 256 bytes counted for the first chunk only.

- **First attempt.** A prototype emitted the missing terms, with 0.3% more postings for the Linux administrator's guide and 1.9% more for Java code. It was not landed: a new version of the postings deletes the old ones,
  so all keyword searches would have been `partial` after `upgrade finalize`. Expanding the query instead needs a term for each number and a dictionary to divide words.
- **Fix.** `DerivedTerms` adds runs of three or more parts, and parts without their trailing digits, also for `oauth2`. They do not count for a chunk's length, so other queries keep their scores. A title counts whole for every chunk.
- **Existing postings.** They keep serving. From cluster version 5, the backfill makes a second pass, which replaces the postings of the documents that gain a term. Its position is a second row, so an edit, a title change and a
  verification know each document's analysis. Before that version nothing changes, because the earlier release would subtract other terms at a title change.
- **Tests.** `AnalysisTest.matchesAPart*`, `matchesThreeParts*`, `derivedTerms*` and `endOfALongTitle*`, and `KeywordIndexSimulationTest.finalizationExtends*` and `longTitleCounts*`.
- **Cost.** One read of all texts after the upgrade, and a second word cache of under 2 MiB. The CPU of the analysis was not measured.
- **Open.** If a title's bytes times the page's chunks exceed 4 MiB, as for a title of 4 KiB on over 1,024 chunks, its rest still counts for the first chunk only. Without a limit, the largest page would repeat it for 75 MB.
  That needs postings for a whole document, which were not tried. `AnalysisTest.endOfTheLongestTitle*` is expected to fail. A word of over seven parts or 128 bytes gets no derived terms, because it is usually encoded data.
  An independent tester (a model) showed that an identifier without spaces inside Chinese or Korean text can lack them too, in 9 of 77 cases, because `DerivedTerms` gets the whole run between ASCII separators.
  It should get the tokenizer's tokens, which changes the postings and was not tried. `AnalysisTest.matchesAPartOfAnIdentifierInside*` is expected to fail.
