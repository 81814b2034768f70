/** API keys and what they permit. Only the SHA-256 hash of a key is retained. */
package com.worthwise.gateway.auth;
