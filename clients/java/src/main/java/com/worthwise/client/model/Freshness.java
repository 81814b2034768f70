package com.worthwise.client.model;

/** Every change up to {@code searchableVersion} was searchable. {@code lagMs} is the age of the oldest other one. */
public record Freshness(long committedVersion, long searchableVersion, long lagMs) {}
