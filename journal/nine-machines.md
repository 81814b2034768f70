# The scale model on nine machines

## Questions

One machine of 32 cores carries about a fifth of the peak under the memory limit, because three nodes, the generator and the embedder share its cores and its one disk.
It cannot answer these, which need nine machines of 8 cores with their own disks and network links, and three for the generators:

1. What does an edit cost at 25,000 edits/s with the reference workload, in CPU, reads, writes and bytes between zones?
2. How many seconds are degraded when a zone is cut off or powered off at 14,000 edits/s?
3. Does the production profile pass at the peak with one machine down, and if not, at which rate and why? Its bucket needs the disks of a few small machines more.

Two more questions need other machines:

4. Do the new stored formats survive real power losses? Killing a process keeps the page cache, so this needs three small machines whose unsynced writes are dropped, and one for the checker.
5. Does one workspace of 60 million chunks serve 480 hybrid searches and 2,000 writes a second on 16 cores? A tenth of it passes on one machine, but the whole takes 250 GB of disk, which is 17 machines.
6. Six of these machines do not carry 14,000 edits/s, so the answer to the second question shows only their overload. What does the loss of a zone cost at 7,000?
