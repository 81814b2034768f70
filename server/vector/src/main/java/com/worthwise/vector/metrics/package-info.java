/** The meters of the vector store. */
package com.worthwise.vector.metrics;
