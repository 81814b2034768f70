package com.worthwise.testkit.check;

/** A response that breaks {@code promise}. */
public record Violation(Promise promise, String detail) {}
