package dev.tallowpay.harness.drill;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tallowpay.cluster.launch.JvmCommand;
import dev.tallowpay.cluster.training.Training;
import dev.tallowpay.files.Folders;
import dev.tallowpay.policies.HarnessSettings;
import dev.tallowpay.policies.PolicyName;
import dev.tallowpay.policies.record.HarnessClock;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Start-up caches for the rivals, made by the product's own training and kept beside its caches. The product's hold
 * none of a rival's classes, and profiles that would mislead its compiler.
 */
public final class RivalCaches {
    private RivalCaches() {}

    /** Makes those that are missing, unless the product goes without too. */
    public static void train(List<PolicyName> policies, Consumer<String> notes)
            throws IOException, InterruptedException {
        for (PolicyName policy : policies) {
            Path caches = folder(policy).orElse(null);
            if (caches != null) {
                try (FileChannel lock = FileChannel.open(Path.of(caches + ".lock"), CREATE, WRITE)) {
                    var _ = lock.lock();
                    if (!Files.isDirectory(caches)) {
                        notes.accept("making the start-up cache of " + policy.label());
                        train(policy, caches);
                    }
                }
            }
        }
    }

    /** The flags that put a policy's own cache, if it has one, in place of the product's. */
    static List<String> flags(PolicyName policy, Tier tier) {
        return folder(policy).filter(Files::isDirectory).map(caches -> JvmCommand.aotCacheFlag(caches, tier)).stream()
                .toList();
    }

    private static Optional<Path> folder(PolicyName policy) {
        return Training.productCaches()
                .filter(_ -> policy.isRival())
                .map(product -> Path.of(product + "-" + policy.label()));
    }

    /** In a process that does not know of the product's caches, since a node cannot both use one and make one. */
    private static void train(PolicyName policy, Path caches) throws IOException, InterruptedException {
        Path records = Files.createTempDirectory("tallowpay-records");
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Djava.library.path=" + System.getProperty("java.library.path"),
                "-cp",
                System.getProperty("java.class.path"),
                Training.class.getName(),
                caches.toString(),
                HarnessSettings.MAIN_CLASS));
        command.addAll(new HarnessSettings(policy, HarnessClock.anchor(0), records).jvmOptions());
        try {
            if (new ProcessBuilder(command).inheritIO().start().waitFor() != 0) {
                throw new IOException(
                        "could not make the start-up cache of %s; TALLOWPAY_AOT=off runs every policy without one"
                                .formatted(policy.label()));
            }
        } finally {
            Folders.delete(records);
        }
    }
}
