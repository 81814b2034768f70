# A query of over 512 terms was cut without a sign

- **Found by** a model that read the code, and then shown on a real node with a query of 600 words.
- **Symptom.** A `keyword` or `hybrid` search ignored the further terms, and its response had `partial: false`. About 1.5 KB of Chinese has that many.
- **Cause.** The limit bounds the pages that a search reads and holds, and only the API's schema named it.
- **Fix.** Such a response is `partial`.
- **Not chosen.** A query of 8 KiB can have 2,700 terms. At one page of 4 KiB for a term, that is an estimated 11 MB for each run of postings in a search, which the memory plan does not have.
- **Test.** `KeywordSearchApiTest.searchThatIgnoresTermsIsPartial` and `QueryTermsTest.limitsTermCount`.
- **Cost.** A repeat of such a search is `partial` too, so an application must shorten the query.
