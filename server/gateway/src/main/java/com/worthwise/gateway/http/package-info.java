/** Strict decoding of requests, encoding of responses, and the table of error codes. */
package com.worthwise.gateway.http;
