/** Commands that configure and run nodes. */
package com.worthwise.cli.cluster;
