/** Coordinates an operator's recovery from any log node. It reaches the replicas through remote calls only. */
package com.worthwise.consensus.recovery;
