package dev.tallowpay.harness.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Builds shim.c, the library behind disk and clock faults, and attaches it to nodes. */
public final class Shim {
    private static final String LIBRARY = "shim.so";

    private final Path folder;
    private final Map<String, ShimControl> controls = new ConcurrentHashMap<>();

    /** Nothing is built until a node is attached. */
    public Shim(Path folder) {
        this.folder = folder.toAbsolutePath();
    }

    /** The environment to launch a node in. It is empty unless one of the faults needs the shim there. */
    public Map<String, String> environmentFor(Slot node, Cluster cluster, List<FaultPlan> plans)
            throws IOException, InterruptedException {
        List<FaultKind> kinds = plans.stream()
                .filter(plan -> plan.kind().needsShim() && plan.mayHit(node, cluster.slots()))
                .map(FaultPlan::kind)
                .toList();
        if (kinds.isEmpty()) {
            return Map.of();
        }
        Path dataDir = node.tier() == Tier.STORE ? cluster.dataDir(node) : null;
        return attach(node.name(), dataDir, kinds.contains(FaultKind.POWER_LOSS));
    }

    /** @param undoable whether to keep the records that a power loss needs */
    Map<String, String> attach(String node, @Nullable Path dataDir, boolean undoable)
            throws IOException, InterruptedException {
        Path page = Files.createDirectories(folder).resolve(node + ".control");
        controls.put(node, new ShimControl(page));
        Map<String, String> environment = new HashMap<>();
        environment.put("LD_PRELOAD", library().toString());
        environment.put("TALLOWPAY_SHIM_CONTROL", page.toString());
        if (dataDir != null) {
            // The shim compares this with the kernel's name for each file, which has no symbolic links.
            environment.put(
                    "TALLOWPAY_SHIM_DATA",
                    Files.createDirectories(dataDir).toRealPath().toString());
            if (undoable) {
                environment.put(
                        "TALLOWPAY_SHIM_UNDO",
                        Files.createDirectories(undoFolder(node)).toString());
            }
        }
        return environment;
    }

    ShimControl control(String node) {
        return requireNonNull(controls.get(node), () -> "the shim is not attached to " + node);
    }

    /** The loader only warns of a library that it cannot preload. */
    boolean isLoadedIn(List<ProcessHandle> processes) throws IOException {
        for (ProcessHandle process : processes) {
            if (!Files.readString(Path.of("/proc/" + process.pid() + "/maps")).contains("/" + LIBRARY)) {
                return false;
            }
        }
        return true;
    }

    Path undoFolder(String node) {
        return folder.resolve(node + ".undo");
    }

    private Path library() throws IOException, InterruptedException {
        Path library = folder.resolve(LIBRARY);
        if (library.toString().matches(".*[ :].*")) {
            throw new InputException(
                    "disk and clock faults preload a library, whose path may hold no space or colon: " + library);
        }
        if (!Files.exists(library)) {
            try (InputStream source = requireNonNull(Shim.class.getResourceAsStream("shim.c"))) {
                String code = new String(source.readAllBytes(), UTF_8);
                Tool.CC.run(code, "-O2", "-shared", "-fPIC", "-pthread", "-xc", "-", "-ldl", "-o", library.toString());
            }
        }
        return library;
    }
}
