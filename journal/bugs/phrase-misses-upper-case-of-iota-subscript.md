# A phrase missed letters whose upper case is several

- **Found by** a model, with a property test of phrases, and then shown on a real node.
- **Symptom.** The phrase `ἌΙΔΩ` missed `ᾄδω`.
- **Cause.** The stored term drops an iota subscript like an accent, whereas its upper case is the letter `Ι`. So the phrase required a term that the chunk lacked.
- **Fix.** A word of a phrase with a subscript, or with a capital iota after `Α`, `Η` or `Ω`, matches both spellings and requires no term. The postings did not change.
- **Test.** `PhrasesTest.letterWhoseUpperCaseIsSeveral*` tries every such letter in both directions. It also found `ŉ`, which now matches `ʼN` where it is a word of its own.
- **Cost.** A phrase of only such words does not narrow the candidates, so a rare one can make a search `partial`. Modern Greek in lower case is not affected.
