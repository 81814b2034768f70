/**
 * Detects failed links between nodes ({@link LinkMonitor}), and routes their messages through a third node
 * ({@link RelayingTransport}).
 *
 * <p>A connection whose messages have had no response for 250 ms is probed behind them. If that fails, probes of 10 KiB
 * try the direct route and each member of the controller. All traffic for that peer then uses the first relay that
 * works, until the direct route works again.
 */
package com.worthwise.runtime.relay;
