package com.worthwise.testkit.workload;

/** What an edit does to a page. */
public enum EditKind {
    CHANGE_WORDS,
    INSERT_PARAGRAPH,
    /** Changes the title, and the readers if the page has any. */
    PATCH,
    SAVE_UNCHANGED,
    CREATE,
    DELETE;

    public boolean changesOneParagraph() {
        return this == CHANGE_WORDS || this == INSERT_PARAGRAPH;
    }
}
