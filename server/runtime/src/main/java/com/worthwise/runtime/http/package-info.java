/** HTTP/1.1 on Netty, with whole requests and responses as values. */
package com.worthwise.runtime.http;
