/**
 * The row cache and the write-back buffer in front of a row store. {@link CachingDatabase} is the entry point.
 *
 * <p>Writes collect in a {@link WriteBuffer} of 4 MiB, and reach the row store in the background. Reads by key see the
 * buffer. A cursor, snapshot or flush drains it first, so keep those off hot paths. A snapshot of one workspace drains
 * it only if it holds a key of that workspace.
 *
 * <p>A read adds a row to the {@link RowCache}, a write only updates it, and snapshots bypass it. A full cache admits
 * one in eight of the chunks and metadata rows that it lacks, which favors the frequent ones, and the log's rows: each of
 * those that is missing costs a lone get, whereas the missing rows of a search share blocks.
 */
package com.worthwise.storage.cache;
