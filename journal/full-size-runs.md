# The three failures at full size, and growth beyond 61 million chunks

## Questions

One machine has disk for about 15 million chunks, so these need separate machines.

1. Does `hot-split --scale 1` pass with default settings: does every split of a workspace of 60 million chunks end while 2,000 writes a second continue, with hybrid searches, erasure and a killed node?
2. Do `delete-during-backlog --scale 1`, and `pause-and-replay` beside millions of chunks, pass? Each gets one otherwise idle machine.
3. What breaks first at 250 million narrow chunks, and then at a billion: the load, the main job, the loss of a machine or `verify`?
