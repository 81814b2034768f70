/** What every part of a replica shares: its log, its links to its peers, and the resources and epoch of its node. */
package com.worthwise.consensus.replica;
