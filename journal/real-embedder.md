# Judging search with a real model

**Problem.** The fake embedder's vectors are sums of random signs. They say nothing about whether the quantizer and the sign codes
work on the correlated vectors of a real model, or whether a question finds its page.

**Wrong guess.** The first test required 24 of 30 paraphrased questions to find their page in 10 hits, a bound chosen before any run.
The result was 23. Float32 brute force with the same model also finds 23, so the bound measured the model and the labels, not the
cluster. The questions were left unchanged, and the bound was replaced: the cluster must be within one question of brute force, above
the fake embedder (13), and above half.

**Recall** at 10 and 50 on 10,146 chunks was 0.992 and 0.992 for the scan, 0.992 and 0.991 with cached sign codes, and 0.989 and 0.987
with the inverted file. So nearly all of the loss is quantization, not the shortlist. The inverted file read 78% of the codes at this
size; its recall on millions of real vectors has not been measured.

The tokenizer's library queries the cloud metadata address and sends telemetry by default. `MiniLmModel` turns both off before loading it.
