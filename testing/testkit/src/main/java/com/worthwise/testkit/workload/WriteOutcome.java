package com.worthwise.testkit.workload;

/** The result of an edit, as its client saw it. A {@code reason} is a short label such as {@code status_429}. */
public sealed interface WriteOutcome {
    /** The {@code version} of each write to a page must be above the earlier ones. */
    record Acked(long version) implements WriteOutcome {}

    /** The write had no effect and never will. */
    record Refused(String reason) implements WriteOutcome {}

    /** The system answered that the page is absent. */
    record NotFound() implements WriteOutcome {}

    /** The write may take effect, now or later. */
    record Unknown(String reason) implements WriteOutcome {}
}
