/** The row store of a real node: one RocksDB database for each replica. */
package com.worthwise.storage.rocks;
