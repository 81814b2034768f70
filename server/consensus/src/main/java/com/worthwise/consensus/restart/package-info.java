/** The restart rule: whose reports a starting replica needs before it takes part in Raft. */
package com.worthwise.consensus.restart;
