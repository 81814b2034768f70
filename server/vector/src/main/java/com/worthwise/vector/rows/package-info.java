/**
 * The tables of a vector replica ({@link VectorTables}) and the byte layout of their rows. A chunk has a vector, a
 * pending entry or a rejection, which is what a verification checks.
 *
 * <pre>
 * documents              document key             -> DocumentRow
 * extents                document key, chunk hash -> chunk hash and full code, in segment files
 * pending                document key             -> hash, version and log time of each chunk without a vector
 * rejected, provisional  document key, chunk hash -> the state in the retry queue
 * samples                1 in 1,024 extent keys   -> empty; their count estimates a workspace's size
 * spilled (local)        workspace, version, key  -> a pending document that is not in memory; rebuilt at start
 * model (local)          one row                  -> model, dimensions and bits, for error messages
 * restored               document key, chunk hash -> a vector that a restore has loaded ahead of its document
 * </pre>
 */
package com.worthwise.vector.rows;
