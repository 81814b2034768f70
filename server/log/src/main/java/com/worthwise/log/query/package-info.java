/**
 * Answers reads by key ({@link PartitionQueries}) and listings ({@link ListingQueries}) from one state of a partition.
 * The caller has checked the key range. One request examines at most 16,384 index entries or rows, and a response ends
 * at 16 MiB.
 */
@NullMarked
package com.worthwise.log.query;

import org.jspecify.annotations.NullMarked;
