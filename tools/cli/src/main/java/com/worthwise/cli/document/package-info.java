/**
 * The commands that read, write, list and search documents and workspaces, through the Java client.
 * {@link HeaderOptions} has the options for a document's title, readers and attributes, and {@link VersionOptions}
 * those for the conditions of a write.
 */
package com.worthwise.cli.document;
