/**
 * The bucket as a witness outside the cluster. Its newest {@code WitnessRecord} has the current timeline and the controller's
 * membership. A node that reads a conflicting timeline there refuses clients. The record also names the partitions
 * whose forced recovery has begun, which a log node without a controller then no longer serves. A bucket that does not answer stops no node.
 */
@NullMarked
package com.worthwise.backup.witness;

import org.jspecify.annotations.NullMarked;
