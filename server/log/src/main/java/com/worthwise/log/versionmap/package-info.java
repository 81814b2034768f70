/** Answers version checks from memory, and stores the set of live versions between starts. */
@NullMarked
package com.worthwise.log.versionmap;

import org.jspecify.annotations.NullMarked;
