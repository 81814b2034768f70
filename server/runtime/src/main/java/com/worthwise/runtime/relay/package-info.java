/** Detects failed links between nodes, and routes their messages through a third node. */
package com.worthwise.runtime.relay;
