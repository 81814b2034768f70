# Signs, acronyms, variants and encoded data

**Problem.** `C++` matched the letter C, `IT` was dropped from queries, and an inline image of 600 KB cost 980 embedder inputs and gave 56 false hits.

| Decision | Rejected, by reasoning |
|---|---|
| A stop word in capitals has a second, marked term | Merely keeping `it` in the query: the pronoun is in most chunks, so the term has no weight |
| A sign gives a further term, and replaces only that of a single letter | Always replacing: `notepad` would not find `Notepad++`. A list of names: it is never complete |
| Encoded data is removed from each chunk when it is embedded or analyzed | Leaving it out of the chunks: the API promises that they omit only whitespace, stored pages would keep their chunks, and each edit's delta would carry the whole image |
| A chunk of only data gets a placeholder vector | A chunk without a vector: followers, verification and freshness know chunks only by their hashes. The price is one stored code for each such chunk, and hits with a score near 0 when nothing else matches |

The placeholder was first one fixed vector. `PageContentTest` then no longer found a Base64 chunk by its own text, so a sixteenth of its signs now depends on the text.

Detection sees one chunk, so a fragment of under 200 bytes can remain at each end of data that is not a data URI.

`RelevanceTest`, mean nDCG@10 on the Linux documentation, one run each:

| | Keyword | Hybrid |
|---|---|---|
| Before | 0.903 | 0.910 |
| After | 0.902 | 0.914 |

The gain of `hybrid` comes from the [truncation check](model-check.md#truncation), which the second run also had.
