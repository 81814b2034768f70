/**
 * The keyword postings of a text replica, as term runs in the segments of {@link com.worthwise.extent}, and their search. {@link
 * com.worthwise.store.postings.PostingsDatabase} is the entry point.
 */
package com.worthwise.store.postings;
