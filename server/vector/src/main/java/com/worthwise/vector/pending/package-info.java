/**
 * The chunks that wait for a vector. All are durable; the oldest of each workspace are also resident in memory, and
 * only those are embedded or pulled. So memory is bounded whatever the backlog.
 */
package com.worthwise.vector.pending;
