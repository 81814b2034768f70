/** Import and export. An unreadable file or line fails alone, and is reported with its location. */
package com.worthwise.cli.transfer;
