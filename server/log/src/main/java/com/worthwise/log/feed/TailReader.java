package com.worthwise.log.feed;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.wal.RecordLocation;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.message.RowChange;
import com.worthwise.log.message.WriteOutcomes;
import com.worthwise.log.rows.Changes;
import com.worthwise.log.rows.LogTables;
import com.worthwise.protocol.message.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the commands of a {@link ChangeTail} for one request, whose fetches share what it decodes. For use by one thread. */
public final class TailReader {
    /** Bounds one read from the write-ahead log, and the parsed commands that are kept. */
    private static final int MAX_BATCH_BYTES = 512 << 10;

    private final ChangeTail tail;
    private final Map<ChangeTail.Segment, ParsedCommand> commandsBySegment = new HashMap<>();
    private long parsedBytes;

    /** The changes of one command. Each is decoded when it is first needed, because that can take 25 times its size. */
    static final class ParsedCommand {
        private final WriteOutcomes outcomes;
        private final @Nullable Change[] changes;

        private ParsedCommand(ByteString command) {
            outcomes = LogTables.parseMessage(LogCommand.parser(), command).getOutcomes();
            changes = new Change[outcomes.getChangesCount()];
        }

        List<RowChange> listRows() {
            return outcomes.getChangesList();
        }

        Change getChange(int index) {
            Change change = changes[index];
            if (change == null) {
                change = Changes.decodeChange(outcomes.getChanges(index), outcomes.getLogTimeMillis());
                changes[index] = change;
            }
            return change;
        }
    }

    public TailReader(ChangeTail tail) {
        this.tail = tail;
    }

    /** Blocks on the disk, and visits the readable changes up to {@code throughVersion} that were stamped at {@code minLogTimeMillis} or later. */
    public void visitChangesSince(long minLogTimeMillis, long throughVersion, Consumer<Change> visitor) {
        for (ChangeTail.Segment segment : listSegments(0, throughVersion)) {
            ParsedCommand command =
                    segment.logTimeMillis < minLogTimeMillis ? null : findCommand(segment, throughVersion);
            if (command != null) {
                command.listRows().forEach(row -> visitor.accept(Changes.decodeChange(row, segment.logTimeMillis)));
            }
        }
    }

    Iterable<ChangeTail.Segment> listSegments(long afterVersion, long throughVersion) {
        return tail.listSegments(afterVersion, throughVersion);
    }

    /** Returns null if the write-ahead log no longer has the command. A read from it includes later commands, up to {@code throughVersion}. */
    @Nullable
    ParsedCommand findCommand(ChangeTail.Segment segment, long throughVersion) {
        if (!commandsBySegment.containsKey(segment)) {
            if (parsedBytes >= MAX_BATCH_BYTES) {
                commandsBySegment.clear();
                parsedBytes = 0;
            }
            ByteString command = segment.command;
            if (command != null) {
                addCommand(segment, command);
            } else {
                readStoredCommands(segment, throughVersion);
            }
        }
        return commandsBySegment.get(segment);
    }

    private void readStoredCommands(ChangeTail.Segment first, long throughVersion) {
        List<ChangeTail.Segment> segments = new ArrayList<>(List.of(first));
        long totalBytes = first.commandBytes;
        for (ChangeTail.Segment next : listSegments(first.throughVersion, throughVersion)) {
            totalBytes += next.commandBytes;
            if (next.command != null || totalBytes > MAX_BATCH_BYTES) {
                break;
            }
            segments.add(next);
        }
        List<RecordLocation> locations = new ArrayList<>(segments.size());
        segments.forEach(segment -> locations.add(Objects.requireNonNull(segment.location)));
        List<ByteString> commands = tail.readCommands(locations);
        for (int index = 0; index < commands.size(); index++) {
            addCommand(segments.get(index), commands.get(index));
        }
    }

    private void addCommand(ChangeTail.Segment segment, ByteString command) {
        commandsBySegment.put(segment, new ParsedCommand(command));
        parsedBytes += command.size();
    }
}
