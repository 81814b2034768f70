/** Keys, byte layouts and remote procedures that more than one role uses. The messages are in the proto files. */
package com.worthwise.protocol;
