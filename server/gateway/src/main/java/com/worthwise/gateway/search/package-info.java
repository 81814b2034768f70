/**
 * Search: candidates from the vector shards, joined with the version map, the metadata store and the text store. Every
 * hit passes a linearizable version check that began after the search did, and reported freshness never exceeds the
 * truth.
 */
package com.worthwise.gateway.search;
