/**
 * The bucket as a witness outside the cluster. Its newest {@code WitnessRecord} has the current timeline and the controller's
 * membership. A node that reads a conflicting timeline there refuses clients. A bucket that does not answer stops no node.
 */
@NullMarked
package com.worthwise.backup.witness;

import org.jspecify.annotations.NullMarked;
