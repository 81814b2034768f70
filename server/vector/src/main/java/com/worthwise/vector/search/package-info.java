/** Candidate search: a scan of the database for a small workspace, and cached sign codes for a larger one. */
package com.worthwise.vector.search;
