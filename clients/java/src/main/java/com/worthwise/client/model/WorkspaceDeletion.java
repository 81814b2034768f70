package com.worthwise.client.model;

/** The {@code deleted_version} and {@code deleted_time_ms} of an exported workspace. Each is 0 if it is unknown. */
public record WorkspaceDeletion(long version, long timeMs) {}
