/**
 * A Kafka Connect sink. {@code RecordMapper} turns records into changes of pages, and {@code ChangeFeed} applies them through {@code
 * ChangeWriter}. A refused change waits in {@code PendingChanges} while the feed reads on, so one workspace delays no other.
 * Those that do not fit become {@code DeferredRecords}. {@code PartitionCursor} positions the worker's consumer, and {@code ReplayTracker} distinguishes a replay from a source whose versions
 * went backwards. {@code OffsetMetadata} spares the next task the records that need no replay, and {@code RetentionCheck} notices
 * those that have expired unread. {@code ResumeFromSlot} runs in the source connector, and notices a restored database.
 */
@NullMarked
package com.worthwise.kafka;

import org.jspecify.annotations.NullMarked;
