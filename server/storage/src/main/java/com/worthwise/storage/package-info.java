/** The storage engine, which implements the {@code Disk} of a node on a volume and a row store. */
package com.worthwise.storage;
