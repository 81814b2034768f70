/** Large values in append-only files, and the collection of their garbage. */
package com.worthwise.storage.blob;
