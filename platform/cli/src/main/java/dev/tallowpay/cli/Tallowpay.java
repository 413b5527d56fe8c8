package dev.tallowpay.cli;

import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.control.admin.NoAnswerException;
import dev.tallowpay.node.admin.Build;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The {@code tallowpay} command. The launcher script handles the commands that need the sources. */
@Command(
        name = "tallowpay",
        scope = ScopeType.INHERIT,
        mixinStandardHelpOptions = true,
        versionProvider = Tallowpay.Version.class,
        description = "Runs a Tallowpay cluster, and the drills that check its promises.",
        subcommands = {
            InitCommand.class,
            UpCommand.class,
            DownCommand.class,
            StatusCommand.class,
            TopCommand.class,
            StartCommand.class,
            StopCommand.class,
            RestartCommand.class,
            DrainCommand.class,
            RunCommand.class,
            HostCommand.class,
            ApplyCommand.class,
            ReplaceCommand.class,
            RecoverCommand.class,
            TokenCommand.class,
            RotateCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            BooksCommand.class,
            AcceptLossCommand.class,
            DemoCommand.class,
            DrillCommand.class,
            CompareCommand.class,
            CheckCommand.class,
            CapacityCommand.class,
            MatrixCommand.class,
            ResultsCommand.class,
        })
public final class Tallowpay {
    private Tallowpay() {}

    public static void main(String[] args) {
        System.exit(commandLine().execute(args));
    }

    static CommandLine commandLine() {
        CommandLine commandLine = new CommandLine(new Tallowpay())
                .registerConverter(Path.class, new LocalPath())
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler(Tallowpay::explain);
        commandLine
                .getCommandSpec()
                .usageMessage()
                .footer(
                        "  build     Builds and makes the start-up cache. Others do this as needed.",
                        "  test      Checks format and lint, and runs all tests.",
                        "  library   Installs the overload library and the client in the local Maven repository.",
                        "  release   Packs an archive that runs without the sources or Maven.",
                        "%nExit codes: 0 passed; 1 failed; 2 bad usage or input; 3 the drill was void.");
        return commandLine;
    }

    /** Expected failures get their message alone. Anything else is a bug, and keeps its stack trace. */
    private static int explain(Exception failure, CommandLine command, ParseResult parsed) throws Exception {
        if (!(failure instanceof InputException
                || failure instanceof ClusterException
                || failure instanceof NoAnswerException
                || failure instanceof IOException)) {
            throw failure;
        }
        command.getErr().println("tallowpay: " + failure.getMessage());
        return failure instanceof InputException ? ExitCode.USAGE : ExitCode.SOFTWARE;
    }

    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"tallowpay " + Build.VERSION};
        }
    }
}
