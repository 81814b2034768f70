package com.worthwise.testkit.workload;

import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * The autosaves of one paragraph while someone types. Complete each edit before creating the next, and release the page
 * only after the last one.
 */
public final class TypingSession {
    public static final int SAVE_COUNT = 30;
    public static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);

    private final PageHistory history;
    private final int paragraphIndex;

    TypingSession(PageHistory history, RandomGenerator random) {
        this.history = history;
        this.paragraphIndex = random.nextInt(history.getLatest().page().getParagraphCount());
    }

    public Edit createEdit() {
        Page page = history.getLatest().page();
        Edit edit = Workload.createPut(EditKind.CHANGE_WORDS, page.changeWords(paragraphIndex), page);
        history.beginWrite(edit);
        return edit;
    }
}
