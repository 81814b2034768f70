/** The controller's part in an operator's recovery of a lost majority, a lost node or a lost disk. */
@NullMarked
package com.worthwise.control.recovery;

import org.jspecify.annotations.NullMarked;
