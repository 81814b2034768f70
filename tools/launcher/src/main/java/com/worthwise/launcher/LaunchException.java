package com.worthwise.launcher;

/** A local cluster could not be started or changed. The message is meant for the user. */
public final class LaunchException extends RuntimeException {
    LaunchException(String message) {
        super(message);
    }

    LaunchException(String message, Throwable cause) {
        super(message + ": " + cause, cause);
    }
}
