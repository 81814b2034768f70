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
- **Limit.** A query that joins three or more parts in one case matches only a whole word: `getusername` does not find `getUserNameById`. All
  runs of parts would take quadratic space. Digits belong to the part before them, so `github` does not find `GitHub2Client`, nor `oauth` `OAuth2Client`.
