package com.worthwise.consensus;

import com.worthwise.runtime.settings.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of the Raft groups. */
public final class ConsensusSettings {
    public static final Setting<Duration> LEADER_TIMEOUT = Setting.ofDuration(
            "raft.leader_timeout", "400ms", "Time without a message from the leader after which a follower campaigns.");

    public static final List<Setting<?>> ALL = List.of(LEADER_TIMEOUT);

    private ConsensusSettings() {}
}
