/**
 * Fills an empty store replica from the source shard of its transition, or from its peers. {@link ReplicaCopy} copies
 * files if a source has the same range. Otherwise {@link RowCopier} copies rows, which {@link RowExporter} reads at the
 * source. {@link RebuildSources} confirms that a damaged replica can be replaced before its database is deleted.
 *
 * <p>Up to 8 consecutive parts of 448 KiB are in flight, and 16 for the whole node. The source names the keys of the
 * next 64 parts, and reads blobs in batches. It refuses a caller whose epoch counts fewer forced recoveries than its
 * own. If no source answers for 1.5 s, or for 20 s once rows have arrived, the rest is rebuilt from the log.
 *
 * <p>Unless {@code copy.max_bytes_per_second} is set, the rate starts at 64 MiB/s for each store and grows by a quarter
 * every 250 ms. It halves, down to 16 MiB/s, when over 1% of the reads on the source or the target are delayed by 20
 * ms.
 */
@NullMarked
package com.worthwise.store.copy;

import org.jspecify.annotations.NullMarked;
