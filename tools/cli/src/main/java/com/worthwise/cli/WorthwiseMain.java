package com.worthwise.cli;

import com.worthwise.cli.admin.BackupCommand;
import com.worthwise.cli.admin.KeyCommand;
import com.worthwise.cli.admin.LimitsCommand;
import com.worthwise.cli.admin.OperationCommand;
import com.worthwise.cli.admin.RestoreCommand;
import com.worthwise.cli.admin.StatusCommand;
import com.worthwise.cli.admin.TopCommand;
import com.worthwise.cli.admin.UpgradeCommand;
import com.worthwise.cli.cluster.CertificatesCommand;
import com.worthwise.cli.cluster.ClusterCommand;
import com.worthwise.cli.cluster.ConfigCommand;
import com.worthwise.cli.cluster.NodeCommand;
import com.worthwise.cli.cluster.QuarantineCommand;
import com.worthwise.cli.cluster.RecoverCommand;
import com.worthwise.cli.demo.DemoCommand;
import com.worthwise.cli.document.DeleteCommand;
import com.worthwise.cli.document.GetCommand;
import com.worthwise.cli.document.ListCommand;
import com.worthwise.cli.document.PatchCommand;
import com.worthwise.cli.document.PutCommand;
import com.worthwise.cli.document.SearchCommand;
import com.worthwise.cli.document.WorkspacesCommand;
import com.worthwise.cli.terminal.ArgumentEncoding;
import com.worthwise.cli.terminal.CommandException;
import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.cli.transfer.ExportCommand;
import com.worthwise.cli.transfer.ImportCommand;
import com.worthwise.client.WorthwiseException;
import com.worthwise.launcher.LaunchException;
import com.worthwise.launcher.ToolCommand;
import com.worthwise.runtime.network.Addresses;
import com.worthwise.runtime.settings.Setting;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/worthwise}. */
@Command(name = "worthwise", description = "Ingestion and search for team notes.", synopsisSubcommandLabel = "COMMAND")
public final class WorthwiseMain {
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            NodeCommand.class,
            ConfigCommand.class,
            StatusCommand.class,
            PutCommand.class,
            PatchCommand.class,
            GetCommand.class,
            DeleteCommand.class,
            SearchCommand.class,
            ListCommand.class,
            WorkspacesCommand.class,
            ImportCommand.class,
            ExportCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            OperationCommand.Split.class,
            OperationCommand.Verify.class,
            OperationCommand.Drain.class,
            OperationCommand.Reembed.class,
            OperationCommand.Compact.class,
            UpgradeCommand.class,
            TopCommand.class,
            LimitsCommand.class,
            KeyCommand.class,
            CertificatesCommand.class,
            RecoverCommand.class,
            QuarantineCommand.class);

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean helpRequested;

    @Option(names = "--version", versionHelp = true, description = "Show the version.")
    boolean versionRequested;

    private WorthwiseMain() {}

    public static void main(String[] arguments) {
        Addresses.disableNameCache();
        System.exit(runCommand(openWriter(FileDescriptor.out), openWriter(FileDescriptor.err), arguments));
    }

    /** Runs one command and returns its exit code. */
    public static int runCommand(PrintWriter output, PrintWriter errors, String... arguments) {
        OptionalInt malformedIndex = ArgumentEncoding.findMalformedIndex(arguments);
        if (malformedIndex.isPresent()) {
            errors.println("error: argument " + (malformedIndex.getAsInt() + 1)
                    + " is not valid UTF-8; convert it, or set the terminal and the locale to UTF-8");
            errors.flush();
            return CommandLine.ExitCode.USAGE;
        }
        CommandLine commandLine = createCommandLine(arguments)
                .setOut(output)
                .setErr(errors)
                // "@ann" is a query or an ID, not a file of arguments.
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(100)
                .setUsageHelpLongOptionsMaxWidth(28)
                .registerConverter(Duration.class, Setting::parseDuration)
                .setExecutionStrategy(WorthwiseMain::executeCommand)
                .setParameterExceptionHandler((error, _) -> reportUsageError(error))
                .setExecutionExceptionHandler((error, _, _) -> reportFailure(error, errors));
        commandLine
                .getCommandSpec()
                .version("worthwise " + WorthwiseMain.class.getPackage().getImplementationVersion());
        int exitCode = commandLine.execute(arguments);
        if (output.checkError() && exitCode == 0) {
            errors.println("error: cannot write to standard output");
            exitCode = 1;
        }
        errors.flush();
        return exitCode;
    }

    /** The parser reads an ID such as "-hXy3" as "-h", and then ignores the rest, so the command would exit with 0. */
    private static int executeCommand(CommandLine.ParseResult result) {
        for (CommandLine command : result.asCommandLineList()) {
            if (!command.getUnmatchedArguments().isEmpty()) {
                throw new ParameterException(
                        command,
                        "unknown argument \"" + command.getUnmatchedArguments().getFirst()
                                + "\"; put -- before an ID or query that starts with a dash");
            }
        }
        return new CommandLine.RunLast().execute(result);
    }

    /** Registers only the named command, if there is one, because inspecting all of them slows every start. */
    private static CommandLine createCommandLine(String[] arguments) {
        List<Class<?>> commands = Stream.concat(COMMANDS.stream(), ToolCommand.listTypes().stream())
                .toList();
        List<Class<?>> named = commands.stream()
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        CommandLine commandLine = new CommandLine(new WorthwiseMain());
        (named.isEmpty() ? commands : named).forEach(commandLine::addSubcommand);
        return commandLine;
    }

    private static int reportUsageError(ParameterException error) {
        CommandLine command = error.getCommandLine();
        PrintWriter errors = command.getErr();
        errors.println("error: " + TerminalText.escapeText(String.valueOf(error.getMessage())));
        if (command.getSubcommands().isEmpty()) {
            CommandLine.UnmatchedArgumentException.printSuggestions(error, errors);
            errors.println("For usage, run: " + command.getCommandSpec().qualifiedName() + " --help");
        } else {
            command.usage(errors);
        }
        return CommandLine.ExitCode.USAGE;
    }

    private static int reportFailure(Exception error, PrintWriter errors) throws Exception {
        String message = switch (error) {
            case IOException cause -> TerminalText.describeFileError(cause);
            case UncheckedIOException wrapper -> String.valueOf(wrapper.getMessage());
            case CommandException _, WorthwiseException _, LaunchException _, IllegalArgumentException _ ->
                String.valueOf(error.getMessage());
            default -> throw error;
        };
        errors.println("error: " + TerminalText.escapeText(message));
        return CommandLine.ExitCode.SOFTWARE;
    }

    private static PrintWriter openWriter(FileDescriptor descriptor) {
        return new PrintWriter(new FileOutputStream(descriptor), true, StandardCharsets.UTF_8);
    }
}
