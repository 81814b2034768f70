/** The {@code worthwise} command. It exits with 0 on success, 1 on failure and 2 on wrong usage. */
package com.worthwise.cli;
