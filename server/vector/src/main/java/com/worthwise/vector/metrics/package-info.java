/**
 * The meters of the vector store. {@link VectorMetrics} declares those of one node, which its replicas, its embedding
 * schedulers and its indexes share. No meter has a workspace ID as a label.
 */
package com.worthwise.vector.metrics;
