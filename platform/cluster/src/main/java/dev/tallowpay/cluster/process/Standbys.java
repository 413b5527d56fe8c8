package dev.tallowpay.cluster.process;

import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.folder.Folder;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.files.Folders;
import dev.tallowpay.node.standby.StandbyFolder;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A folder's standbys, and the process that rehearses them. Callers that change anything hold the folder's lock. */
public final class Standbys {
    public static final String REHEARSAL = "rehearsal";

    private static final String ROLE = "role";

    private final Folder folder;
    private final Processes processes;

    /** It can stand in for any node whose command line has its fingerprint. */
    public record Standby(StandbyFolder files, long pid, Tier tier, String fingerprint) {
        public boolean isReady() {
            return files.hasDone(StandbyFolder.FINISH);
        }
    }

    public Standbys(Folder folder) {
        this.folder = folder;
        processes = new Processes(folder);
    }

    /** Removes one that has this fingerprint from the list. */
    public static Optional<Standby> take(List<Standby> standbys, String fingerprint) {
        Optional<Standby> match = standbys.stream()
                .filter(standby -> standby.fingerprint().equals(fingerprint))
                .findFirst();
        match.ifPresent(standbys::remove);
        return match;
    }

    /** Those that run, ready or not. */
    public List<Standby> list() {
        return folders().flatMap(files -> read(files).stream()).toList();
    }

    public OptionalLong rehearsalPid() {
        return processes.running(named(REHEARSAL).pidFile()).stream()
                .mapToLong(ProcessId::pid)
                .findAny();
    }

    /** Ask once its process has ended, and before {@link #tidy}. */
    public boolean rehearsalHasFailed() {
        return folders().anyMatch(files -> !files.hasDone(StandbyFolder.FINISH));
    }

    /** Of the latest rehearsal. */
    public Path log() {
        return folder.dir().resolve("logs", REHEARSAL + ".log");
    }

    /** They share it, and keep it as nodes. */
    public Path temporaryFolder() {
        return folder.run("standbys.tmp");
    }

    /** The function is given the standby's own folder. */
    public void launch(Tier tier, String fingerprint, Function<Path, ProcessBuilder> command) {
        List<StandbyFolder> taken = folders().toList();
        StandbyFolder files = IntStream.iterate(0, n -> n + 1)
                .mapToObj(n -> named("standby-" + n))
                .filter(free -> !taken.contains(free))
                .findFirst()
                .orElseThrow();
        folder.writeUnsynced(files.dir().resolve(ROLE), tier + " " + fingerprint);
        processes.launch(files.name(), command.apply(files.dir()), log(), files.pidFile());
    }

    /** For all standbys that are not ready. */
    public void launchRehearsal(Function<Path, ProcessBuilder> command) {
        StandbyFolder files = named(REHEARSAL);
        processes.launch(REHEARSAL, command.apply(files.dir()), log(), files.pidFile());
    }

    /** Those that can take a node's place at once. */
    public List<Standby> available() {
        return list().stream()
                .filter(Standby::isReady)
                .filter(standby -> processes
                        .running(standby.files().pidFile())
                        .filter(id -> !id.dying() && !id.frozen())
                        .isPresent())
                .toList();
    }

    /** The node's configuration must have been written. */
    public void handOver(Standby standby, Slot slot) {
        processes.adopt(slot, standby.files().pidFile());
        delete(standby.files());
    }

    public void dismiss(Collection<Standby> standbys) {
        end(standbys.stream().map(Standby::files).toList());
    }

    public void dismissAll() {
        end(folders().toList());
    }

    /** Removes the files of the dead, and the standbys that a rehearsal has left unfinished. Returns whether there were any. */
    public boolean tidy() {
        boolean rehearsing = rehearsalPid().isPresent();
        List<StandbyFolder> useless = folders()
                .filter(files -> processes.running(files.pidFile()).isEmpty()
                        || !(rehearsing || files.hasDone(StandbyFolder.FINISH)))
                .toList();
        end(useless);
        return !useless.isEmpty();
    }

    /** Whether there is no trace of any. */
    public boolean isEmpty() {
        return folders().findAny().isEmpty();
    }

    /** With the rehearsal's. */
    List<ProcessId> processIds() {
        return running(folders().toList());
    }

    private void end(List<StandbyFolder> ended) {
        Processes.killAll(running(ended));
        ended.forEach(Standbys::delete);
    }

    private List<ProcessId> running(List<StandbyFolder> all) {
        return all.stream()
                .flatMap(files -> processes.running(files.pidFile()).stream())
                .toList();
    }

    private Optional<Standby> read(StandbyFolder files) {
        return processes
                .running(files.pidFile())
                .flatMap(id -> folder.text(files.dir().resolve(ROLE))
                        .map(role -> role.split(" ", 2))
                        .map(role -> new Standby(files, id.pid(), Tier.valueOf(role[0]), role[1])));
    }

    private Stream<StandbyFolder> folders() {
        return folder.list(folder.dir().resolve(StandbyFolder.PARENT), "*").stream()
                .sorted()
                .map(StandbyFolder::new);
    }

    private StandbyFolder named(String name) {
        return new StandbyFolder(folder.dir().resolve(StandbyFolder.PARENT).resolve(name));
    }

    private static void delete(StandbyFolder files) {
        try {
            Folders.delete(files.dir());
        } catch (IOException e) {
            throw new ClusterException("cannot delete " + files.dir(), e);
        }
    }
}
