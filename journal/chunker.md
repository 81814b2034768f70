# Chunk boundaries

**Problem.** Every new chunk costs an embedding, so an edit must change as few chunks as possible. Chunks should average about 800
bytes, keep a paragraph of up to 1,000 bytes whole, and be found in linear time on any input.

**Options.** Only the last one was built. The others were rejected by reasoning.

- Pack paragraphs greedily up to a size. One insert at the top can shift every later boundary.
- Cut at a paragraph whose hash passes a threshold. Sizes are geometric, so it needs a minimum and a maximum, and a cut at the
  maximum depends on the position again.
- Split recursively at the boundary with the lowest hash. It is local, but it makes tiny chunks, and with equal hashes (`a\n\n`
  repeated) it cuts everywhere.
- From the chunk's start, take the boundary with the lowest hash in a window. It is the previous option with a minimum size, in
  one pass, and ranks (paragraph, line, sentence, word, character) fit into the same comparison.

**Details that matter.**

- The priority hashes only the 12 bytes after the boundary, so that an edit elsewhere in the paragraph leaves it alone. Templates
  start every paragraph alike, which would tie all boundaries and degrade to greedy packing. So a tie hashes the paragraph's first lines.
- A boundary is eligible by where its whitespace ends, not where it starts. Otherwise a long run of blank lines across the minimum
  would force a cut inside the short paragraph after it.

**Measured** with the generator of `ChunkerTest`: 2,000 pages of about 6,600 bytes of random words.

| Window | Mean paragraph | Mean chunk | New chunks per word edit | Per insert at the top |
|---|---|---|---|---|
| 300 to 1,500 | 100 / 300 / 600 | 937 / 944 / 949 | 1.05 / 1.03 / 1.03 | 1.21 / 1.25 / 1.17 |
| 220 to 1,300 (chosen) | 100 / 300 / 600 | 799 / 810 / 820 | 1.05 / 1.03 / 1.02 | 1.23 / 1.22 / 1.10 |

The first window was a wrong guess: the short last chunk of a page was expected to pull the mean down to 800.

## The chunk hash

It was XXH3-128. Once an edit became a delta, equal hashes decided which text the log stores, and a review found that XXH3 does not
support that. Above 240 bytes it sums one 32-by-32-bit product for each 8 bytes, so swapping two bytes a multiple of 64 apart can
leave the hash unchanged if four bytes near each have a fixed relation: a 32-bit condition, not a 128-bit one. A search found 15 such
pairs of 700-byte ASCII paragraphs within seconds. With one of them, a put was acknowledged and `GET` returned the previous text.

| Option | µs for 8 chunks of 825 bytes (one thread of a shared machine with SHA instructions, four runs) |
|---|---|
| XXH3-128 | 0.8 to 1.3 |
| **SHA-256, truncated to 128 bits** | 5.2 to 6.2 |
| XXH3, and a comparison with the base page | Not built: the leader would read and decompress a page for each edit |

The digest that tells the retry of a `source_version` from a conflict had the same weakness, and is SHA-256 too.
