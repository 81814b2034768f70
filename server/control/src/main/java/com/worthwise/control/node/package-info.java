/** The registry of nodes, and the detectors of dead, faulty, overloaded and slow nodes. */
@NullMarked
package com.worthwise.control.node;

import org.jspecify.annotations.NullMarked;
