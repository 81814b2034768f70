/** Commands that read, write and search documents. */
package com.worthwise.cli.document;
