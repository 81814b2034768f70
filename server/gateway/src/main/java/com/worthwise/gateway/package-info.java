/**
 * The gateway role: the public HTTP API. {@link GatewayService} is the entry point. A gateway holds no authoritative
 * state. Its node saves the controller's directory, with the partition locations and key hashes, so it can restart and
 * serve while the controller is down.
 *
 * <p>A request is authenticated, routed, authorized and admitted, in that order. It then runs on whichever thread
 * delivers its next input. Bodies above 64 KiB and large responses go to a pool of their own.
 *
 * <h2>Admission</h2>
 *
 * <p>Each request belongs to one {@link AdmissionPool}, which bounds their number. {@code put} has document puts and
 * batches, {@code delete} has deletes, {@code restriction} has patches with readers, and {@code update} has other patches and
 * workspace puts. A batch of up to 64 KiB that only revokes access counts as a delete or a restriction. Each pool has up to
 * {@code gateway.max_concurrent_writes}. {@code read} has searches, gets and listings, up to
 * {@code gateway.max_concurrent_reads}. {@code admin} has up to 256 requests, each of which always gets 16 KiB of
 * memory.
 *
 * <p>The counts and {@code gateway.max_in_flight_bytes} are each shared as a {@code FairPool}. The tenant of a count is
 * a workspace. The tenant of the memory is a workspace in one admission pool, and the API key stands for the workspace
 * of a batch until that is parsed. The workspace is the tenant's owner in that pool, and the API key is its client. A
 * request may exceed its limit only while its workspace's other requests hold at most a quarter of the pool, and all
 * requests hold under 35% of the heap. Its excess does not count against other workspaces. The pools {@code delete},
 * {@code restriction} and {@code update} each have a reserve of 1/32 of that memory, for the requests that it refuses.
 *
 * <p>An admitted request then waits for a slot of the {@code admission} package. A write is bulk if its batch has over 16 operations. It is also bulk if it holds
 * over 256 KiB, and its workspace holds over 4 MiB in requests above that size on average.
 *
 * <h2>The memory of a request</h2>
 *
 * <ul>
 *   <li>A body is charged as it arrives, not as it is declared. Parsed values are charged while they are parsed, and a
 *       batch is parsed and written in slices of 8 MiB of heap.
 *   <li>Candidates, chunk texts and the entries of listings are charged at their maximum size, before they are
 *       requested. A search with {@code top_k} above 100 first reserves the memory of its workspace's last such search
 *       within 30 s. Without one, it can be refused after its reads.
 *   <li>A document, or the metadata of hits, is charged at a typical size first. The log or the store answers a larger
 *       one with its size alone, and the gateway asks again.
 *   <li>A response is charged while it is encoded, and then until the socket has taken it.
 * </ul>
 */
package com.worthwise.gateway;
