/** The meters of a gateway. */
package com.worthwise.gateway.metrics;
