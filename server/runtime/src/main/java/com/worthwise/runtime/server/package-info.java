/**
 * The listener of a node. {@link NodeServer} serves HTTP and RPC on one port, with or without TLS. The first byte of a
 * connection tells them apart: it is zero for RPC.
 */
package com.worthwise.runtime.server;
