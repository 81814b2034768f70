package com.worthwise.simulator;

/**
 * The failure of the one assertion that a known issue breaks. A test with {@code @ExpectedToFail} accepts only this exception, so it
 * still fails if its setup does.
 */
public final class KnownFailure extends AssertionError {
    private static final long serialVersionUID = 1;

    private KnownFailure(AssertionError cause) {
        super(cause.getMessage(), cause);
    }

    /** Runs {@code assertion}, which must contain no setup. */
    public static void runAssertion(Runnable assertion) {
        try {
            assertion.run();
        } catch (AssertionError e) {
            throw new KnownFailure(e);
        }
    }
}
