package com.worthwise.testkit.history;

import java.util.List;

/** The reader of a document, where user 0 is everyone, and its attribute {@code group}. */
public record Access(int userIndex, int group) {
    public static final Access PUBLIC = new Access(0, 0);

    static String formatPrincipal(int userIndex) {
        return userIndex == 0 ? "*" : "user:" + userIndex;
    }

    List<String> listReaders() {
        return List.of(formatPrincipal(userIndex));
    }
}
