# Where the time goes

## Questions

One machine of 32 cores carries a fifth of the peak under the memory limit, on one disk and without a network. These need the nine machines of the scale model:

1. In the production profile, how far are the import and the traffic from the least CPU, disk and network that they need?
2. Do the machines compute, send, read or wait, and why are the last ones last?
3. Which components have the largest gaps, and what does keyword search cost with its exact bound?
