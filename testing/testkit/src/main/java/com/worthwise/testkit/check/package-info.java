/** The promises, and the rules that every search response must meet, for the benchmark and the scenarios alike. */
package com.worthwise.testkit.check;
