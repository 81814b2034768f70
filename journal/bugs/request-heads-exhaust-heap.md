# Unfinished request heads exhausted the heap

**Found by** an independent tester of limits (a model).

**Symptom.** 900 connections without a key, each with 8,000 short header lines and no empty line, ended a node with `OutOfMemoryError`.

**Cause.** A head was limited to 32 KiB on the wire, but a parsed header takes many times its bytes, and no budget counted a request before
its body. Reading the code showed the same for a complete head whose body never arrives, for trailers and for pipelined requests. The number of
connections depended on the file descriptors alone, and was unbounded before the first byte.

**Fix.** `HeadMemory` charges all of these to a pool of their own, beyond 8 KiB for each connection. A connection that does not fit gets 429 and is
closed. An ordinary request never touches that pool, so a flood of large heads cannot refuse it. A limit on the number of headers would have
been simpler, but would have refused heads that the API accepts. The number of connections now also depends on the heap.

That first fix passed the original case, but an independent tester of the gateway (a model) ended a node with 1,500 heads at once. Netty frees a closed
connection only after it has read all other ready sockets, so the refused heads piled up. A refusal now clears the parsed headers itself.

**Cost.** A node accepts one HTTP connection for each 96 KiB of heap, which is 5,461 with 512 MiB.

**Test.** `RequestHeadMemoryTest`. The two limits on connection counts have no test of their own.
