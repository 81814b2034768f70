# Recall when all vectors share a component

**Problem.** Models such as E5 and ada-002 give unrelated texts a similarity of 0.7 to 0.8. With such a component added to the
fake embedder's vectors, recall was 0.91 to 0.93, below the rule of 0.95.

**Method.** The module `index` alone, 300,000 chunks of reference text, 768 dimensions, 300 queries of 4 to 30 words, half of
them from chunks outside the index. Recall is at 10 and 50, against float32 brute force. The component is synthetic, and no real
model of this kind was run. In the last two columns its weight varies by 7% between texts.

| Similarity of unrelated texts | 0 | 0.69 | 0.8 | 0.9 |
|---|---|---|---|---|
| Before, clustered | 0.968, 0.967 | 0.936, 0.926 | 0.923, 0.912 | |
| Every plain full code scored | 0.980, 0.983 | 0.957, 0.967 | 0.949, 0.957 | |
| Centered sign codes alone, flat scan | | 0.957, 0.966 | 0.949, 0.958 | |
| Centered sign codes alone, clustered | | 0.946, 0.953 | 0.938, 0.946 | |
| Refined codes alone, clustered | | 0.960, 0.941 | | |
| **Both, clustered** | | 0.974, 0.972 | 0.968, 0.971 | 0.963, 0.970 |

At 0.36, which is centered but below the threshold for refinement, recall was 0.966 and 0.964.

**Two causes.** We expected centering to be enough. It removes the whole loss of the shortlist, and at 0.69 and `top_k` 10 it cuts
the full codes scored from 1,838 to 258 and the sign codes read from 129,000 to 64,000. But the second row shows that six bits
are too few, so no rerank or probe count could have reached 0.95 with a margin.

## Options for the full codes

| Option | Verdict |
|---|---|
| Subtract a mean before quantizing | Costs no bytes, but every replica, pull and copy must agree on that mean for good. Not built |
| Seven bits for every model | 0.962 and 0.962 at 0.8 (constant weight), for 96 bytes in each copy of every chunk |
| Two more planes, only while the encoder sees a narrow band | Chosen. 196 bytes in each copy for these models, and no agreement |

**A wrong first version.** It quantized the plain code's error and added it. At 0.9 the score error fell only from 0.00050 to 0.00039,
and recall was 0.917. The plain code's error is orthogonal to the vector, so it mostly cancels for a similar query. The
refinement's error was not. Rescaling the plain code to restore that, and scoring the refinement with all eight query planes, gave the
last row.

## Why an entry keeps its angle

The signs of `vector - mean` alone assume that all residuals have one length and that the mean is still right. One byte for the
angle makes the estimate unbiased for any direction. So the mean can come from a workspace's first 1,024 chunks and never change.
A workspace whose first chunks are untypical gets the longer scans of the uncentered index.
