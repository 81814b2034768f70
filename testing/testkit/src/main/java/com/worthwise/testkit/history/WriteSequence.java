package com.worthwise.testkit.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The writes of one document, or the deletions of one workspace. */
class WriteSequence {
    private final List<Write> appliedWrites = new ArrayList<>(1);
    private final List<Write> unresolvedWrites = new ArrayList<>(0);

    /** Adds a write that is in flight. It stays unresolved until it is refused or a client sees its version. */
    final void addUnresolved(Write write) {
        unresolvedWrites.add(write);
    }

    final void removeUnresolved(Write write) {
        unresolvedWrites.remove(write);
    }

    final void addApplied(Write write) {
        int index = appliedWrites.size();
        while (index > 0 && appliedWrites.get(index - 1).version > write.version) {
            index--;
        }
        appliedWrites.add(index, write);
    }

    /** Returns the write with the highest version that satisfies {@code condition}. */
    final @Nullable Write findLatest(Predicate<Write> condition) {
        return findLatestAbove(0, condition);
    }

    final @Nullable Write findLatestAbove(long version, Predicate<Write> condition) {
        for (Write write : appliedWrites.reversed()) {
            if (write.version <= version) {
                break;
            }
            if (condition.test(write)) {
                return write;
            }
        }
        return null;
    }

    /** Returns true if a write that satisfies {@code condition} has, or may have, a version above {@code version}. */
    final boolean mayHaveWriteAbove(long version, Predicate<Write> condition) {
        return findLatestAbove(version, condition) != null
                || unresolvedWrites.stream().anyMatch(write -> write.canFollow(version) && condition.test(write));
    }
}
