/**
 * Replaces the rows and texts that a replica cannot read by those of the other members or of the text stores. A value counts as lost
 * only after all of them have answered.
 */
package com.worthwise.log.repair;
