/**
 * Obtains the vectors of pending chunks. The owner of a shard embeds them through the scheduler that all replicas of a
 * node share, and the other replicas pull them from the owner.
 */
package com.worthwise.vector.embedding;
