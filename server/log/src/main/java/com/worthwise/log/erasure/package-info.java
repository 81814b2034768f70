/**
 * Removes from one replica what no reader can see: the rows of deleted workspaces, the index entries of keys that a split gave away,
 * and the text that edits dropped from a base page. The work is not replicated, and changes no version.
 */
package com.worthwise.log.erasure;
