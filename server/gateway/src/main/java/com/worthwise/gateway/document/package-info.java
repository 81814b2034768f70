/**
 * Documents, workspaces and batches. A write is sent again only after a definite refusal or if its source version makes
 * that harmless, so one request takes effect at most once.
 */
package com.worthwise.gateway.document;
