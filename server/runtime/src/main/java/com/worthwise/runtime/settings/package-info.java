/**
 * Typed, validated settings. Each module declares its own in one class, in a list named {@code ALL}. Validation and
 * docs/configuration.md are both derived from each {@link Setting}.
 *
 * <p>{@link Settings} holds the values with which a node has started, and {@link ReloadableSettings} those that a
 * reload can change.
 */
package com.worthwise.runtime.settings;
