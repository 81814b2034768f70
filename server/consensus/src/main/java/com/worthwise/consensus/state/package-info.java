/** The record and the database of a Raft replica on disk: checkpoints, scrubbing, damage and quarantine. */
@NullMarked
package com.worthwise.consensus.state;

import org.jspecify.annotations.NullMarked;
