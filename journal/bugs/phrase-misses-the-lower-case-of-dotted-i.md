# A phrase missed its own text after a case conversion

**Found by** an independent tester of the fixes to search (a model), in 25 of 4,500 generated phrases.

**How it showed.** The text `İstanbul ofisi` was not found by its lower case, nor `ᾳ` by its upper case.

**Cause.** Unicode's lower case of `İ` is `i` with a combining dot, which a phrase kept as an accent. Other letters have an upper case of several letters.

**Fix.** The dot after `i` is dropped. The other foldings remain open: a phrase selects its candidates by their stored terms, which would have to change.

**Tests.** A case of `PhrasesTest`, and its `matchesAnIotaSubscriptInUpperCase`, which is expected to fail.
