/**
 * The threads, addresses and TLS contexts that RPC and HTTP share. {@link NetworkThreads} owns the threads, and
 * {@link PacedIoHandler} limits how often each of them polls.
 *
 * <p>A connection whose data is unacknowledged for 5 s is closed, so that it recovers promptly when a network partition
 * ends. Socket buffers come from one pool for the process.
 */
package com.worthwise.runtime.network;
