/** The durable state of the controller group, and the resources of one term of its leader. */
@NullMarked
package com.worthwise.control.state;

import org.jspecify.annotations.NullMarked;
