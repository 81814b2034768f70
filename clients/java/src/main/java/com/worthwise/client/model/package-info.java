/**
 * The requests and responses of the HTTP API, as immutable values. A component {@code documentId} is the JSON field
 * {@code document_id}. docs/api.md describes the fields.
 */
package com.worthwise.client.model;
