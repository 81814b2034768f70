/** When to retry, when to send a second copy of a read, and how long to wait for a batch to fill. */
package com.worthwise.runtime.timing;
