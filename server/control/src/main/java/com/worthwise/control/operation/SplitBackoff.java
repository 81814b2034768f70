package com.worthwise.control.operation;

import com.worthwise.control.planner.Subject;
import com.worthwise.control.state.LeaderContext;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The shards and partitions that an automatic split found no key for, such as a shard with one large document. */
final class SplitBackoff {
    private static final long DELAY_MILLIS = 60_000;

    private final LeaderContext context;
    private final Map<Subject, Long> retryMillisBySubject = new HashMap<>();

    SplitBackoff(LeaderContext context) {
        this.context = context;
    }

    void deferSubject(Subject subject) {
        retryMillisBySubject.put(subject, context.getNowMillis() + DELAY_MILLIS);
    }

    Set<Subject> listSubjects() {
        retryMillisBySubject.values().removeIf(retryMillis -> retryMillis <= context.getNowMillis());
        return new HashSet<>(retryMillisBySubject.keySet());
    }
}
