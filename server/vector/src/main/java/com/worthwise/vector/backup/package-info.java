/**
 * The vectors' part of the backup. A vector depends only on the model and on its chunk's hash, so it is valid at every restore
 * point, and an export needs no consistent view. A vector that is missing costs one embedding and never a wrong result.
 */
@NullMarked
package com.worthwise.vector.backup;

import org.jspecify.annotations.NullMarked;
