/**
 * The work that a coordinator gives to the nodes: exports, loads and checks. A job lives in the node's memory for as long as
 * the coordinator repeats its request, and every job is safe to run again.
 */
@NullMarked
package com.worthwise.backup.job;

import org.jspecify.annotations.NullMarked;
