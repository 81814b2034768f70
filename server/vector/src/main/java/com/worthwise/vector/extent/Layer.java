package com.worthwise.vector.extent;

/** The changes of one period, as entries in key order. */
interface Layer {
    EntryCursor openCursor();

    boolean deletesWorkspace(byte[] workspaceKey);
}
