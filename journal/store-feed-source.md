# Which log replica feeds a store replica

## Problem

Any log replica can serve the feed. A follower that is cut off from its leader answers every long poll with an empty
batch, exactly as an idle partition does, so a store that stays with it lags without bound and sees no error.

## Options

1. **Always the leader.** It never lags, but one node then serializes every change six times for a hot partition, and
   the page text crosses the network even when a follower is on the same machine. Not built.
2. **Ask the leader for its version periodically.** One more call for each replica and second in an idle cluster. Not
   built.
3. **Move to the next member after every empty poll.** It costs nothing, because an idle replica must send the next poll
   anyway. Chosen.

A member that delivers changes slowly never returns an empty poll. The follower therefore compares the log time of each
complete batch with the best offset to its own monotonic clock that it has seen, and leaves a member that is more than
1 s behind. A member that failed is avoided for 2 s, doubling to 64 s, so that returning to a paused local member does not
stall the feed again and again.

`FeedTest` pauses, kills and cuts off each of three members in turn, and requires every edit to be applied within 3 s of
virtual time. An idle replica sends one poll a second.
