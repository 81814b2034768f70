/** The file system operations that the engine needs, and their implementation for a local directory. */
package com.worthwise.storage.file;
