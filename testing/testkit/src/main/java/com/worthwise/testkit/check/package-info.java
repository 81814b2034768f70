/**
 * The checks that the benchmark and the scenarios share. {@link Promise} names each guarantee, {@link SearchRules} has
 * the rules that every search response must meet, and {@link Violations} counts the failures by promise.
 */
package com.worthwise.testkit.check;
