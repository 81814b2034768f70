/**
 * What the commands share. {@link ClientCommand} has the connection options, and a {@link CommandException} reports a
 * failure without a stack trace. {@link TerminalText} escapes text from documents and servers, so that output cannot
 * control the user's terminal.
 */
package com.worthwise.cli.terminal;
