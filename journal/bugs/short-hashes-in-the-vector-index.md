# The vector index took short hashes for identities

**Found by** an independent tester of search (a model), on real processes.

**Symptom.** A chunk that replaced one with the same first 4 bytes of its hash was not found, and a rebuild halted both nodes. Of two
documents whose IDs have the same XXH3-64 hash, an exact search found one, and both replicas later discarded their data as corrupt.

**Cause.** The index identified a chunk by its 4-byte tag, a document by its 64-bit hash, and unchanged readers and attributes by
another XXH3-64 hash. A replica recognized its embedding model by `String.hashCode`.

**Fix.**

- `DocumentIds` compares keys and accesses by 128 bits of SHA-256, as chunks are compared.
- A change names the chunks that it adds, so a tag no longer decides which entries stay.
- `EntryTags` gives chunks of one document with equal tags separate entries. By chance alone, about one page of 5,900 chunks in 250 has such a pair.
- A read by handle returns every chunk with that handle. The search now drops duplicates, and evaluates the filter if they belong to several documents.
- A replica also compares the stored description of its model.

Stored and fetched centroid assignments are still looked up by handle, and are ignored if two current chunks share it. They are hints: a
chunk that inherits the hint of a removed one is scored correctly, but may lie in a list that an approximate search of a
workspace above `vector.clustering_threshold_chunks` does not read, until the next rebuild.

**Tests.** The other tests of `IndexConsistencyTest`.

**Cost.** 24 more bytes of heap for each document of an index, and a SHA-256 of the document key for each indexed vector. No format changes.
