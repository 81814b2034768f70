/**
 * The {@code worthwise} command. {@link WorthwiseMain} is the entry point, and each subpackage has the subcommands of
 * one topic. The command exits with 0 on success, with 1 on failure, and with 2 on wrong usage.
 */
package com.worthwise.cli;
