package com.worthwise.cli.terminal;

import picocli.CommandLine.Option;

/** A command that acts on one workspace. */
public abstract class WorkspaceCommand extends ClientCommand {
    @Option(
            names = {"-w", "--workspace"},
            required = true,
            paramLabel = "ID",
            description = "Workspace ID.")
    protected String workspaceId = "";
}
