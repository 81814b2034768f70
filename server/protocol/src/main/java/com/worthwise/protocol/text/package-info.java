/** The chunking, compression and delta encoding of a document's text. */
@NullMarked
package com.worthwise.protocol.text;

import org.jspecify.annotations.NullMarked;
