/**
 * Strict decoding of requests, encoding of responses, and the table of error codes.
 *
 * <p>{@link JsonInput} and {@link BodyParser} read a body as a stream, and charge the parsed values to the request's
 * memory. A value of the wrong type or range fails with an {@link ApiException} that names it. {@link ErrorCode} maps
 * each kind of failure to its stable code and HTTP status. {@link JsonOutput} writes a response in segments, so that a
 * large one needs no contiguous heap.
 */
package com.worthwise.gateway.http;
