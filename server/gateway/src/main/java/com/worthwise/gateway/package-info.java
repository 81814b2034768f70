/**
 * The gateway role: the public HTTP API. {@link com.worthwise.gateway.GatewayService} is the entry point.
 *
 * <p>A gateway holds no authoritative state. A request runs on the thread that delivered its latest input, without a
 * thread hop, except that large bodies are parsed and written on the worker pool.
 */
package com.worthwise.gateway;
