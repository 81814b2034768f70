/**
 * The replica runtime that the text, metadata and vector stores share: feed, guards, epoch check, copying and
 * verification.
 *
 * <p>{@link com.worthwise.store.replica.StoreService} hosts the replicas of a node. Each has one database and one event loop,
 * which makes all writes. A store plugs in through {@link com.worthwise.store.StoreFactory} and decides only what a
 * document's rows contain.
 */
@NullMarked
package com.worthwise.store;

import org.jspecify.annotations.NullMarked;
