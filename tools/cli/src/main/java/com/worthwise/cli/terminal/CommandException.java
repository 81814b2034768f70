package com.worthwise.cli.terminal;

/** An expected failure, shown to the user as its message alone. */
public final class CommandException extends RuntimeException {
    public CommandException(String message) {
        super(message);
    }
}
