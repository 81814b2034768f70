# Keyword search missed glued names and listed IDs

**Symptom.** `C#` did not find "C#+Java", nor `C++` "C++and". No ID was found in a list of Base58 IDs of 88 characters, one on each line.

**Cause.** A sign counted only if no letter or further sign followed it, to exclude `a+b` and `page#top`. And any lines of at least 60 Base64
characters were joined as wrapped data, so three IDs exceeded the 200 characters above which data has no terms.

**Fix.** `++`, and `#` after a single letter, are signs whatever follows. The last capital of `VisualC++` is a name too. Several lines are data for keywords
only if they are 76 characters wide, or at most 80 and have a `+` or `/`. The embedder keeps the old rule: stored vectors depend on it, and the check of the model
compares them with new ones.

**Test.** `AnalysisTest.matchesVariant` and `findsEachIdOfAList`, which also covers Base62 and URL-safe Base64. They failed in 16 cases before the fix.

**Cost.** Base64 that is wrapped above 80 characters has terms. `C+Java` still has no name, because it equals a sum.
