package dev.tallowpay.store.parity;

import dev.tallowpay.files.Folders;
import dev.tallowpay.store.history.HistoryFiles;
import dev.tallowpay.store.history.files.BadFileException;
import dev.tallowpay.store.history.files.DraftFile;
import dev.tallowpay.store.history.files.FinishedFile;
import dev.tallowpay.store.history.segment.SegmentFiles;
import dev.tallowpay.store.recent.PartFiles;
import dev.tallowpay.store.state.StateFiles;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Parity for the files of a state that no peer has a copy of: its tables, indexes and open segment. It is the last resort,
 * for when every replica is damaged. A file is replaced only by one that passes its own checksums. For one thread.
 */
public final class ParityFiles {
    private static final System.Logger LOG = System.getLogger(ParityFiles.class.getName());
    private static final String SUFFIX = ".parity";
    private static final int READ_BYTES = 32 * Stripe.PAGE_BYTES;

    /** A change to files. */
    public interface Change {
        void make() throws IOException;
    }

    /** Makes a change at a time when the state is not being replaced, and waits for it. */
    public interface Owner {
        void allow(Change change) throws IOException;
    }

    private final Owner owner;
    private final Supplier<Path> state;
    private final Path folder;
    private Set<String> seen = Set.of();

    /** @param state the flat folder of the state's files */
    public ParityFiles(Supplier<Path> state, Path folder, Owner owner) {
        this.owner = owner;
        this.state = state;
        this.folder = folder;
    }

    /** For any thread. Each is named by its SHA-256, and is written again if it is deleted. */
    public List<Path> files() {
        return list(folder).filter(file -> file.toString().endsWith(SUFFIX)).toList();
    }

    /**
     * Protects new files, and forgets those that are gone.
     *
     * @param atRest nothing is being written. Otherwise a file must not have grown since the last call
     */
    void update(boolean atRest) throws IOException {
        Map<String, Path> wanting = originals();
        Set<String> earlier = seen;
        seen = Set.copyOf(wanting.keySet());
        for (Path parity : list(folder).toList()) {
            if (wanting.remove(endingOf(parity)) == null) {
                Files.deleteIfExists(parity);
            }
        }
        for (Map.Entry<String, Path> original : wanting.entrySet()) {
            if (atRest || earlier.contains(original.getKey())) {
                protect(original.getValue(), original.getKey());
            }
        }
    }

    /** Replaces each bad file that can be mended. Whoever has it open goes on reading the bad one. */
    void mend() throws IOException {
        Map<String, Path> originals = originals();
        for (Path parity : files()) {
            Path file = originals.get(endingOf(parity));
            if (file != null && !isSound(file)) {
                try {
                    mend(file, parity);
                } catch (IOException e) {
                    LOG.log(Level.WARNING, "Cannot mend {0} from its parity: {1}", file, e.getMessage());
                }
            }
        }
    }

    private void protect(Path original, String ending) throws IOException {
        if (Files.notExists(folder)) {
            Files.createDirectory(folder);
        }
        try (FinishedFile file = FinishedFile.open(original);
                DraftFile parity = new DraftFile(folder)) {
            long size = file.channel().size();
            byte[] stripe = new byte[inPages(Math.min(size, Stripe.BYTES))];
            for (long at = 0; at < size; at += Stripe.BYTES) {
                int length = (int) Math.min(size - at, Stripe.BYTES);
                if (!read(file, at, length, READ_BYTES, stripe)) {
                    throw new BadFileException(original, "cannot be read");
                }
                parity.write(Stripe.parityOf(stripe, inPages(length)));
            }
            parity.finish(ending);
        }
    }

    private void mend(Path original, Path parityFile) throws IOException {

        try (FinishedFile file = FinishedFile.open(original);
                FinishedFile parity = FinishedFile.open(parityFile);
                DraftFile draft = new DraftFile(folder)) {
            long size = file.channel().size();
            byte[] stripe = new byte[inPages(Math.min(size, Stripe.BYTES))];
            for (long at = 0; at < size; at += Stripe.BYTES) {
                int length = (int) Math.min(size - at, Stripe.BYTES);
                read(file, at, length, Stripe.PAGE_BYTES, stripe);
                long parityAt = at / Stripe.BYTES * Stripe.parityBytes(Stripe.BYTES);
                Stripe.mend(stripe, inPages(length), parity.read(parityAt, Stripe.parityBytes(inPages(length))));
                draft.write(Arrays.copyOf(stripe, length));
            }
            // Under its own name, which says how it is checked.
            Path mended = Files.move(
                    folder.resolve(DraftFile.nameOf(draft.finish(""), "")),
                    folder.resolve(original.toFile().getName()),
                    StandardCopyOption.ATOMIC_MOVE);
            try {
                StateFiles.verify(mended);
                owner.allow(() -> {
                    if (endingFor(original).equals(endingOf(parityFile))) {
                        Files.move(mended, original, StandardCopyOption.ATOMIC_MOVE);
                        Folders.sync(state.get());
                        LOG.log(Level.INFO, "Mended {0} from its parity", original);
                    }
                });
            } finally {
                Files.deleteIfExists(mended);
            }
        }
    }

    /** Leaves zeros for the steps that cannot be read, and returns false if there were any. */
    private static boolean read(FinishedFile file, long from, int length, int step, byte[] stripe) {
        Arrays.fill(stripe, length, inPages(length), (byte) 0);
        boolean whole = true;
        for (int at = 0; at < length; at += step) {
            int count = Math.min(step, length - at);
            try {
                file.read(from + at, stripe, at, count);
            } catch (IOException e) {
                Arrays.fill(stripe, at, at + count, (byte) 0);
                whole = false;
            }
        }
        return whole;
    }

    /** By how the names of their parity files end. */
    private Map<String, Path> originals() throws IOException {
        Map<String, Path> originals = new HashMap<>();
        for (Path file : list(state.get()).filter(ParityFiles::isOnlyHere).toList()) {
            try {
                originals.put(endingFor(file), file);
            } catch (NoSuchFileException _) {
                // It has just been merged away.
            }
        }
        return originals;
    }

    /** A peer's snapshot brings other tables under the same names, so the inode is part of it. */
    private static String endingFor(Path original) throws IOException {
        return "." + original.getFileName() + "-" + Files.getAttribute(original, "unix:ino") + "-"
                + Files.size(original) + SUFFIX;
    }

    private static String endingOf(Path parity) {
        return parity.toFile().getName().replaceFirst("^[^.]*", "");
    }

    private static boolean isOnlyHere(Path file) {
        String name = file.toString();
        return name.endsWith(".sst")
                || name.endsWith(PartFiles.SUFFIX)
                || (HistoryFiles.isOne(file) && !name.endsWith(SegmentFiles.SUFFIX));
    }

    private static boolean isSound(Path file) {
        try {
            StateFiles.verify(file);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static Stream<Path> list(Path folder) {
        return Stream.of(Objects.requireNonNullElse(folder.toFile().list(), new String[0]))
                .map(folder::resolve);
    }

    private static int inPages(long bytes) {
        return (int) Math.ceilDiv(bytes, Stripe.PAGE_BYTES) * Stripe.PAGE_BYTES;
    }
}
