/** The listener of a node, which serves HTTP and RPC on one port. */
package com.worthwise.runtime.server;
