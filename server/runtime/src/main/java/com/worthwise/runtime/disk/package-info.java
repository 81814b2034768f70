/** Files and ordered key-value databases in the data directory of a node. */
package com.worthwise.runtime.disk;
