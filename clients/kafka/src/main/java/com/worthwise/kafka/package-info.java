/**
 * A Kafka Connect sink. {@code RecordMapper} turns records into changes of pages, {@code ChangeWriter} applies them or restricts
 * their pages, and {@code ReplayTracker} distinguishes a replay from a source whose versions went backwards.
 */
@NullMarked
package com.worthwise.kafka;

import org.jspecify.annotations.NullMarked;
