/** The change feed that store replicas follow: recent changes from memory, older ones from the change index. */
package com.worthwise.log.feed;
