package com.worthwise.consensus;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads rows from every member of a group, this replica included, whether or not they serve. */
public interface RepairSource {
    /**
     * The result of {@link StateMachineFactory#readRepairRows} on one database.
     *
     * @param advancing false if that database applies no further entry before it has copied state
     */
    record Answer(ByteString rows, boolean advancing) {}

    /** The answers that arrived. {@code complete} is false if a member failed to respond. */
    record Answers(List<Answer> answers, boolean complete) {}

    /** Call it on the group's event loop. The future never fails, and completes on any thread. */
    CompletableFuture<Answers> queryMembers(ByteString query);
}
