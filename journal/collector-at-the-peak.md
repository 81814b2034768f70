# The collector at the peak

## Questions

Three nodes on one machine reach a quarter of a node's rate at the peak, where the collector takes 2% of the CPU. On nine machines it took 13%. So these need the scale model:

1. What fills the heap at a node's full rate, and which pauses are long?
2. Which options of the JVM, and which division between heap and caches, are best there?
3. What do the changes to the cost of an edit gain on the same machines and data, and which rate passes?
4. Does the cluster serve its capacity when it is offered three times as much?
