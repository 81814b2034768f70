# A compressed body was stored without its checksum

**Found by** an independent tester (a model).

**Symptom.** An altered gzip body without its trailer, or with a malformed chunk size after it, got 200 and was stored.

**Cause.** Netty's decompressor checks a checksum only if it arrives, and replaces a failed last message by a successful one. Deflate
bodies were affected too.

**Fix.** `BodyInflater` uses one Netty decoder for each member, and so knows whether the last member ended. `RequestDecompressor` answers 400 if
it did not, and passes failed messages on unchanged. Concatenated gzip members still work. Other bytes after the last member now get 400.

**Test.** `HttpConformanceTest`: `refusesCompressedBodyWithoutItsChecksum`, `refusesBytesAfterCompressedBody` and
`refusesMalformedChunkSizeAfterCompressedBody`.
