/**
 * API keys and what they permit. {@link Authenticator} maps the bearer token of a request to its {@link Permissions}.
 * Only the SHA-256 hash of a key is retained. The hashes come from the node's copy of the controller's directory, so
 * authentication needs no remote call.
 */
package com.worthwise.gateway.auth;
