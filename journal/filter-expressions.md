# Filter expressions, contexts and explanations

Filters were conjunctions of conditions, so callers ran several searches for a disjunction, and downloaded a workspace to find a subtree.

## Expressions

The danger of a negation is a prefilter that approximates: the complement of a superset misses matches. There is none here. A scan evaluates the newest
header of a document, and an index has exact terms. What needed care:

- An index keeps removed IDs in its postings until a sweep, and reuses them. A negation is therefore taken within the live candidates, never within all IDs.
- An empty list had no term, so `exists` would have missed it. It has one now. A term for the existence of every attribute would make `exists` one bitmap,
  but costs each write that never uses it. A range over the attribute's terms measured no slower than a plain range.
- Stale attributes need nothing new: the metadata row decides, and freshness reports what a lagging scan misses.
- Top-level conditions are found by attribute name, so 100,000 cost nothing for each document. Clauses under an operator are each tested, so they are
  limited to 1,024, after equalities on one attribute are merged. Above 32 they run on the threads for full scans, an index stops at the deadline, and a listing reads fewer rows at a time.

`document_ids` travels as 8-byte hashes, which every scan has without reading a key. Users can choose colliding IDs, so the gateway compares the keys.

## Contexts

| Option | Verdict |
|---|---|
| Read the neighbors by chunk hash, from the cache | The whitespace between chunks has no hash, so the result would not be a substring of the text |
| Read the document from the log | Exact, but sends whole documents from Raft leaders for most searches of an assistant |
| Read by version from the text store, and drop a hit whose text has changed | A page that is being typed in would disappear, although its chunk is unchanged |
| The same, but move the hits to the store's newer row, checked against the filter there | Chosen |

## Explanations

`version > searchable_version` would call every recent page pending while one older page waits for the embedder. So the vector store is asked about the
document itself, before the search: afterwards, a chunk that was embedded in between would look outranked.

## Measurements

Three nodes with 2 GiB on six cores of a shared, loaded machine. Medians of `scan` + `check` + `join` in ms, over 30 or 40 queries of four words, with the
request kinds interleaved. Each page has a unique `updated` and `path`, and a `team` of 20. The workspace of 300,000 chunks has an index.

| Request | 600 chunks, vector | 5,400, vector | 5,400, keyword | 300,000, vector | 300,000, keyword | The last before the fix below |
|---|---|---|---|---|---|---|
| No filter | 2.4 | 3.1 | 2.1 | 11.9 | 2.7 | 2.8 |
| Equality, 5% pass | 2.9 | 4.5 | 3.1 | 10.4 | 5.9 | 176 |
| Range, 50% | 2.7 | 3.8 | 2.1 | 15.9 | 3.1 | 2.8 |
| Equality, none | 2.4 | 3.1 | 2.4 | 2.2 | 93 | 177 |
| `$or`, 5% | 2.9 | 5.1 | 3.4 | 10.3 | 5.5 | 200 |
| `$or` of conjunctions with `$not`, 4% | 2.8 | 5.5 | 3.5 | 9.8 | 5.5 | 201 |
| `$not`, 75% | 2.6 | 3.4 | 1.8 | 13.7 | 2.8 | 2.5 |
| `exists`, 50% | 2.6 | 3.8 | 2.1 | 16.7 | 3.3 | 3.0 |
| `"exists": false`, none | 2.2 | 3.7 | 2.7 | 3.0 | 155 | 175 |
| `prefix`, 5% | 2.8 | 5.0 | 3.4 | 10.1 | 5.7 | 183 |
| 1 document ID | 2.3 | 2.5 | 1.7 | 2.6 | 6.3 | 19 |
| 100 document IDs | 2.6 | 3.3 | 2.3 | 4.2 | 20 | 22 |
| `context_chunks` 2 | 3.9 | 4.7 | 3.0 | 14.9 | 4.5 | 4.2 |
| `explain_document_id` | 7.5 | 6.3 | 4.2 | 17.0 | 6.2 | 6.4 |

The first column is from before the fix too. In pages of 3 MB, contexts add 6 to 8 ms and an explanation 15 ms, because both read the whole stored page.
A listing by filter reads 150,000 pages in 0.4 s.

An expression costs at most 1.7 times a plain condition of the same selectivity. The worst gap was not in the new code: with any filter that passed 5%, a
keyword search tested every document, because it priced the alternative as a tier of 256 results where it needed 15. It now prices the real count. Scans also decode only
the attributes that the filter names, and remember the result by their bytes, which alone gave the step from 177 to 93 ms. A filter that passes nothing still
tests every document in the mode `keyword`, at 0.6 to 1 µs each. An `$or` of 255 conjunctions with ranges takes 170 ms in the index, and ends as `partial` in the mode `keyword`. Only terms for attributes in the postings would change that.
