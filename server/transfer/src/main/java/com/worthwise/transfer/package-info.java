/** Copies whole databases between nodes as files, and limits the rate of all copies. Start at {@code FileTransfers}. */
package com.worthwise.transfer;
