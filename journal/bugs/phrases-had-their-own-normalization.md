# A phrase missed its own text, or matched another

- **Found by** independent testers of search and of inputs (models).
- **Symptom.** Phrases missed text with `®`, `㎡`, ligatures, `ß`, half-width kana or a keycap, and every file name. `第Ⅱ相` matched `第Ⅲ相`, `C++ developer` matched `C# developer`, and `½` got 400.
- **Cause.** `Phrases` normalized text by rules of its own. Where they split a word that `WordAnalyzer` joins, the phrase required a term that the chunk lacked.
- **Fix.** `PhraseWord` takes its words from the normalization of the terms, and its signs from `SignedNames`. The postings did not change. Further cases of the same kind:
  - Thai and other scripts without spaces match letter for letter, as Chinese does, so words from the middle of a run are found. They give no required terms.
  - Flags and superscript numbers are words. A phrase can omit a superscript, which is usually a footnote.
  - Encoded data in a phrase gives no required terms.
- **Test.** `PhrasesTest`. One property copies runs of words in 20 scripts from a text, a title and a file name, and also replaces a word. Another tries each character of Unicode's first two planes, with a sample of the ideographs and Hangul syllables.
  The properties found five cases that reading had not: `々` beside Hangul, U+0374, a capital that is newer than Lucene's tables, `H₃O+`, and a possessive after a sign.
- **Cost.** Text that is not ASCII passes more patterns in the check, which was not timed. A rare Thai phrase in the mode `hybrid` can now make a search `partial`.
- **Limit.** A part of encoded data is not found, because it has no terms. Currency signs and other symbols that are not emoji are ignored like punctuation.
