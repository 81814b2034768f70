/** How the benchmark and the scenarios send load: open-loop arrivals, and bulk writes. */
package com.worthwise.testkit.load;
