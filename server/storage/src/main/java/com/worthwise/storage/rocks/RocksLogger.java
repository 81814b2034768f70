package com.worthwise.storage.rocks;

import org.rocksdb.InfoLogLevel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the errors of all databases at debug level, because the operation that one affects fails with its message. */
final class RocksLogger extends org.rocksdb.Logger {
    private static final Logger LOGGER = LoggerFactory.getLogger(RocksLogger.class);

    RocksLogger() {
        super(LOGGER.isDebugEnabled() ? InfoLogLevel.WARN_LEVEL : InfoLogLevel.FATAL_LEVEL);
    }

    @Override
    protected void log(InfoLogLevel level, String message) {
        LOGGER.debug("{}", message);
    }
}
