package dev.tallowpay.store.history;

import dev.tallowpay.files.Folders;
import dev.tallowpay.store.api.v4.ObjectRef;
import dev.tallowpay.store.history.files.BadFileException;
import dev.tallowpay.store.history.files.DraftFile;
import dev.tallowpay.store.history.files.FinishedFile;
import dev.tallowpay.store.history.index.Indexes;
import dev.tallowpay.store.history.records.FilterRecord;
import dev.tallowpay.store.history.records.HistoryManifest;
import dev.tallowpay.store.history.records.RunRecord;
import dev.tallowpay.store.history.records.SegmentRecord;
import dev.tallowpay.store.history.segment.SegmentFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What can be done with a history's files without opening it. Each is named by its SHA-256, and so never changes. */
public final class HistoryFiles {
    static final String MANIFEST_SUFFIX = ".history";

    private HistoryFiles() {}

    public static boolean isOne(Path file) {
        return Stream.of(MANIFEST_SUFFIX, SegmentFiles.SUFFIX, Indexes.SUFFIX, Indexes.FILTER_SUFFIX)
                .anyMatch(file.toString()::endsWith);
    }

    /** Any other file passes. */
    public static void verify(Path file) throws IOException {
        if (isOne(file)) {
            FinishedFile.check(file);
        }
    }

    /** False for any other file. */
    public static boolean isWhole(Path file) {
        try {
            verify(file);
            return isOne(file);
        } catch (IOException e) {
            return false;
        }
    }

    /**
     * Makes a checkpoint's history one that needs no archive. Returns the files that it then lacks, each with the object
     * that has its bytes.
     */
    public static Map<String, ObjectRef> detachFromArchive(Path checkpoint, String name) throws IOException {
        HistoryManifest stored = readManifest(checkpoint, name);
        HistoryManifest.Builder detached = stored.toBuilder();
        Map<String, ObjectRef> lacking = new TreeMap<>();
        for (SegmentRecord.Builder segment : detached.getSegmentsBuilderList()) {
            if (segment.hasObject() && !segment.hasLocal()) {
                lacking.put(SegmentFiles.nameOf(segment.getArchived()), segment.getObject());
                segment.setLocal(segment.getArchived()).setUntidy(true);
            }
            segment.clearObject().clearArchived().clearForeign();
        }
        if (!detached.build().equals(stored)) {
            Files.delete(manifestFile(checkpoint, name));
            writeManifest(checkpoint, name, detached.build());
        }
        lacking.keySet().removeAll(namesIn(stored));
        return lacking;
    }

    /** For a copy of a peer's file. The bad blocks of a segment are first replaced by those in this replica's folder. */
    public static void verifyOrMend(Path copy, Path ownFolder) throws IOException {
        try {
            verify(copy);
        } catch (BadFileException e) {
            Path own = ownFolder.resolve(copy.toFile().getName());
            if (!copy.toString().endsWith(SegmentFiles.SUFFIX) || !Files.exists(own)) {
                throw e;
            }
            SegmentFiles.mend(copy, own);
        }
    }

    static HistoryManifest readManifest(Path folder, String name) throws IOException {
        return name.isEmpty()
                ? HistoryManifest.getDefaultInstance()
                : HistoryManifest.parseFrom(FinishedFile.readChecked(manifestFile(folder, name)));
    }

    /** A save is named before its contents are known, so its file has both in its name. Returns that. */
    static String writeManifest(Path folder, String name, HistoryManifest manifest) throws IOException {
        try (DraftFile file = new DraftFile(folder)) {
            file.write(manifest.toByteArray());
            String written = DraftFile.nameOf(file.finish(suffixOf(name)), suffixOf(name));
            Folders.sync(folder);
            return written;
        }
    }

    static Path manifestFile(Path folder, String name) throws IOException {
        return Folders.list(folder).stream()
                .filter(file -> file.toString().endsWith(suffixOf(name)))
                .findAny()
                .orElseThrow(() -> new BadFileException(folder.resolve("*" + suffixOf(name)), "is missing"));
    }

    /** The files of a save, its list among them. */
    public static Set<String> namesOfSave(Path folder, String name) throws IOException {
        Set<String> names = namesIn(readManifest(folder, name));
        if (!name.isEmpty()) {
            names.add(manifestFile(folder, name).toFile().getName());
        }
        return names;
    }

    /** Without its own. */
    static Set<String> namesIn(HistoryManifest manifest) {
        return Stream.of(
                        manifest.getRunsList().stream().map(RunRecord::getName),
                        manifest.getFiltersList().stream().map(FilterRecord::getName),
                        manifest.getSegmentsList().stream()
                                .filter(SegmentRecord::hasLocal)
                                .map(segment -> SegmentFiles.nameOf(segment.getLocal())))
                .flatMap(names -> names)
                .collect(Collectors.toCollection(HashSet::new));
    }

    private static String suffixOf(String name) {
        return "." + name + MANIFEST_SUFFIX;
    }
}
