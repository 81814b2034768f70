/**
 * The durable state of the controller group, and the resources of one term of its leader ({@link LeaderContext}).
 *
 * <p>{@link ControllerState} has the registered nodes, their node epochs for the restart rule, the partition directory,
 * the operations, the API keys, the limits and the ID counter. Its rows are the messages of
 * {@code controller_state.proto}. They are kept in two tables, so that one damaged block on each replica leaves a
 * readable state.
 */
@NullMarked
package com.worthwise.control.state;

import org.jspecify.annotations.NullMarked;
