/**
 * The only package that uses MicroRaft, and so every override of its internals. {@link
 * com.worthwise.consensus.microraft.RaftEngine} is the entry point. docs/internals/consensus.md lists the overrides.
 */
package com.worthwise.consensus.microraft;
