/** Requests and responses of the HTTP API. A component {@code documentId} is the JSON field {@code document_id}. */
package com.worthwise.client.model;
