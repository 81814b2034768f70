/** Typed, validated settings. Each module declares its own in one class, in a list named {@code ALL}. */
package com.worthwise.runtime.settings;
