/** The budgets, batching and meters that the store replicas of one node share. */
@NullMarked
package com.worthwise.store.shared;

import org.jspecify.annotations.NullMarked;
