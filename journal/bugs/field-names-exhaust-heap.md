# Field names of finished requests exhausted the heap

**Found by** an independent tester of limits (a model).

**Symptom.** 133 valid searches in sequence, each with 20 new filter names of 48,000 bytes, ended a node with `OutOfMemoryError`.

**Cause.** Jackson merges every parser's field names into a table of its factory, which is bounded at 6,000 names and not by bytes.
`BodyParser` had disabled interning, but not that table.

**Fix.** The table is disabled. Each field name now costs one string allocation. The server's other parsers read only the embedder's responses.

**Test.** `BodyParserTest.retainsNoFieldNameOfAnEarlierRequest`.
