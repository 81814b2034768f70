/**
 * The meters of a gateway. {@link GatewayMetrics} declares all of them, with names that start with
 * {@code worthwise.gateway.} and without workspace IDs as labels. {@link OverloadReporter} tells the controller that
 * this gateway refuses requests for overload, which pauses optional copies.
 */
package com.worthwise.gateway.metrics;
