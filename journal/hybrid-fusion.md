# Fusing vector and keyword rankings

`hybrid` must beat both modes on prose, and must not lose the identifiers and names that only keywords find.

The table has nDCG@10 with all-MiniLM-L6-v2 on the training queries of `RelevanceTest`: 809 SciFact claims, and 311 strings drawn by
pattern from sections of the Linux documentation that the test does not use. The variants were computed offline from the best 60
candidates of each mode. The test queries ran once, after the choice.

| Ranking | Claims | Identifiers | Names | Numbers | Titles |
|---|---|---|---|---|---|
| Vectors | 0.625 | 0.672 | 0.085 | 0.238 | 0.800 |
| Keywords | 0.697 | 0.990 | 0.985 | 1 | 0.967 |
| Reciprocal ranks, k = 60 | 0.691 | 0.841 | 0.686 | 0.708 | 0.935 |
| Scaled scores, keyword weight 1 | 0.728 | 0.961 | 0.985 | 1 | 0.972 |
| Weight 2 | 0.734 | 0.979 | 0.985 | 1 | 0.969 |
| Weight 4 | 0.722 | 0.983 | 0.985 | 1 | 0.977 |
| **Weight 1 + 6 / words** | 0.734 | 0.990 | 0.985 | 1 | 0.973 |

Ranks hide how far a hit stands out, so the best of 60 unrelated vectors ties with the only chunk that has the name. Scaling each
score between its list's lowest and a perfect match keeps that information, and does not depend on a model's range of cosines.
The constants 2, 4 and 8 in place of 6 differed by at most 0.008, which is one or two queries.
