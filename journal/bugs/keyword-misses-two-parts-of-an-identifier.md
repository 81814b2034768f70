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
- **Attempt on that limit.** A prototype also emitted every run of up to six parts, and each part or pair without its trailing digits. It found all three examples, with 0.3% more postings for the Linux administrator's guide and 1.9% more for Java code. So space is no obstacle.
  It still missed `oauth2` in lower case, which takes the path for plain words.
  It was not landed, because the existing backfill first deletes a replica's postings. At `upgrade finalize`, every replica would do so at once, and all keyword searches would be `partial` until the end of the rebuild.
  The new terms only add to the old, so a pass could replace one document at a time instead. Verification, title changes and the benchmark's reference must then accept both analyses.
  Expanding the query instead needs a term for each number and a dictionary to divide words.
- **Long titles.** A title of 4 KiB would add more terms to each chunk than its text has, so its rest still counts for the first chunk only. That chunk finds the page. No change was tried.
