/**
 * The meters of a gateway. {@link GatewayMetrics} declares all of them, with names that start with
 * {@code worthwise.gateway.} and without workspace IDs as labels.
 */
package com.worthwise.gateway.metrics;
