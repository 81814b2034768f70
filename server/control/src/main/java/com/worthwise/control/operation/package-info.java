/** Operations that outlive a controller leader: drains, splits, compactions, verifications and reembeddings. */
@NullMarked
package com.worthwise.control.operation;

import org.jspecify.annotations.NullMarked;
