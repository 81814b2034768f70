/** The composition root. {@link com.worthwise.node.Node} wires the roles, and runs in a process or in the simulator. */
package com.worthwise.node;
