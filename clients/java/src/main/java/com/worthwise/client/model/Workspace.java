package com.worthwise.client.model;

public record Workspace(long documentCount, long chunkCount, Freshness freshness) {}
