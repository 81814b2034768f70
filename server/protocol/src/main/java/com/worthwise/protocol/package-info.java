/**
 * The keys, settings and remote procedures that more than one role uses. The messages are in the proto files.
 *
 * <p>{@link Keys} defines the order of workspaces and documents, by which partitions and shards divide the data. A
 * shard boundary inside a workspace ends with the hash of a document ID, so that no shard table retains an ID. Each
 * class whose name ends with {@code Methods} declares the remote procedures of one service. {@link StoreTrait} declares
 * what a store needs from the other roles: feed fields, an owner, or a bounded backlog.
 */
package com.worthwise.protocol;
