package com.worthwise.cli.terminal;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that prints its result as text or, with {@code --json}, as one line of JSON. */
public abstract class PrintingCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init") // Injected by picocli.
    private CommandSpec spec;

    @Option(names = "--json", description = "Print the result as JSON.")
    private boolean json;

    protected final void printResult(Object value, Supplier<String> text) {
        getOutput().println(json ? TerminalText.formatJson(value) : TerminalText.escapeText(text.get()));
    }

    protected final void printWarning(String message) {
        getErrors().println(TerminalText.escapeText(message));
    }

    protected final PrintWriter getOutput() {
        return spec.commandLine().getOut();
    }

    protected final PrintWriter getErrors() {
        return spec.commandLine().getErr();
    }

    protected final ParameterException createUsageError(String message) {
        return new ParameterException(spec.commandLine(), message);
    }
}
