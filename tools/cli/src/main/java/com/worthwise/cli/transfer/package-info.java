/**
 * The commands {@code import} and {@code export}. An {@link ImportSource} reads records from a directory, a ZIP archive
 * or JSON Lines, and {@link Uploader} writes them in batches. An unreadable file or line fails alone, and
 * {@link ImportReport} lists it with its location.
 */
package com.worthwise.cli.transfer;
