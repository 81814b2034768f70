/** The row cache and the write-back buffer in front of a row store. */
package com.worthwise.storage.cache;
