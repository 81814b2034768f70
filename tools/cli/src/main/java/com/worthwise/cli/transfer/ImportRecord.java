package com.worthwise.cli.transfer;

import com.worthwise.client.model.DocumentWrite;

/**
 * One document to import.
 *
 * @param location a file, or {@code FILE:LINE}
 * @param inputSize the record's share of {@link ImportSource#measureInput}
 */
record ImportRecord(String location, long inputSize, String documentId, DocumentWrite fields) {}
