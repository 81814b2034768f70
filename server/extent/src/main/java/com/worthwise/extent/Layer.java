package com.worthwise.extent;

/** The changes of one period, as entries in key order. */
public interface Layer {
    EntryCursor openCursor();

    boolean deletesWorkspace(byte[] workspaceKey);
}
