/**
 * Reads checksummed blocks of segment files ({@link BlockRead}), and caches their sections outside the heap
 * ({@link SectionCache}).
 *
 * <p>Each node has one cache, in the extents' share of {@code storage.memory}. The priority of a section is:
 *
 * <pre>
 * searches of its workspace per unit of time * (16 KiB for each read + the bytes that it spares a search) / its size
 * </pre>
 *
 * <p>For a page of a long term run, only the share of the searches that is expected to need it counts.
 *
 * <p>So as memory grows, a workspace of vectors gets its sign planes, then its second planes, and then its records. A
 * section that a search has read is admitted if it outranks those that it would evict. In a full cache it must also
 * outrank every section that was evicted. Other sections are loaded in the background, and in a cache that is over half
 * full only after a second search.
 *
 * <p>A workspace's searches go to one replica. The gateway reports one search in 16 to the other replicas, which load
 * the workspace while their cache is under half full, so that a failover finds it in memory.
 *
 * <p>A section from 16 KiB is not copied: the disk writes it to the {@link ReadBuffers} in which it is scanned. They
 * are on huge pages, and take 1/32 of the heap's size, at most 64 MiB.
 */
@NullMarked
package com.worthwise.extent.file;

import org.jspecify.annotations.NullMarked;
