/**
 * The reference workload: synthetic text, workspaces and pages derived from a seed, the mix of edits and searches, and
 * the checks of each response. It does no I/O, so the benchmark and the fault scenarios can drive any system with it.
 */
package com.worthwise.testkit.workload;
