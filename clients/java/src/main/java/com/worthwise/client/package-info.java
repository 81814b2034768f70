/**
 * The Java client of the HTTP API. Start with {@link com.worthwise.client.WorthwiseClient#builder()}.
 *
 * <p>A write is resent only if it certainly had no effect, or if a source version or an expected version makes the
 * resend harmless. Otherwise the caller gets the code {@code outcome_unknown}.
 */
package com.worthwise.client;
