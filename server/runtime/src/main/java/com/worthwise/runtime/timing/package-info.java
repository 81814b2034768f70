/**
 * When to retry ({@link RetryPolicy}), when to send a second copy of a read ({@link HedgePolicy}), and how long to wait
 * for a batch to fill ({@link LingerPolicy}).
 *
 * <p>Two values follow the node's own CPU utilization. {@link BatchScale} scales the delays of the write path.
 * {@link LoadPacer} gives the load delay of threads, which is 0 up to 45% utilization, and
 * {@code network.busy_poll_interval} from 60%.
 */
package com.worthwise.runtime.timing;
