/** The versions of the stored formats, and the migrations between them. */
package com.worthwise.runtime.format;
