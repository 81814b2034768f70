/** Request-response and one-way messages between nodes, encoded with Protocol Buffers. */
package com.worthwise.runtime.rpc;
