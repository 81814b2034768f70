/** Injects faults into a cluster of real or simulated processes. */
package com.worthwise.testkit.fault;
