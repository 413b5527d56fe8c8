package dev.tallowpay.node.map;

import dev.tallowpay.files.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A host's votes on the next map. Any of its nodes may cast them, and a lock would let a frozen one stop the rest. So,
 * as in Disk Paxos, each motion has a file of its own, which is written before the others are read: of two motions at
 * least one sees the other.
 */
public final class BallotBox {
    private static final Pattern NAME = Pattern.compile("(\\d+)-(\\d+)\\.(promise|proposal)");

    private record Paper(Path file, int version, long ballot, boolean proposal) {
        boolean isNamedAs(Paper other) {
            return version == other.version && ballot == other.ballot && proposal == other.proposal;
        }
    }

    private final MapFolder maps;
    private final Path dir;
    private final VoteReceipts receipts;

    public BallotBox(MapFolder maps) {
        this.maps = maps;
        dir = maps.dir().resolve(".votes");
        receipts = new VoteReceipts(maps);
    }

    public Vote cast(Motion motion) throws IOException {
        // Read first: the paper of each was written before it.
        List<Paper> given = named(receipts.list());
        if (!motion.isLook()) {
            String kind = motion.proposal().isPresent() ? "proposal" : "promise";
            String name = motion.version() + "-" + motion.ballot() + "." + kind;
            MapFolder.write(
                    dir.resolve(name), motion.proposal().map(MapText::format).orElse(""));
            receipts.add(
                    name,
                    given.stream()
                            .filter(paper -> paper.version < motion.version())
                            .map(Paper::file)
                            .toList());
        }
        List<Paper> all = papers();
        List<Paper> papers =
                all.stream().filter(paper -> paper.version == motion.version()).toList();
        Optional<Paper> last = papers.stream().filter(Paper::proposal).max(Comparator.comparingLong(Paper::ballot));
        Optional<ClusterMap> accepted = last.isPresent() ? read(last.get()) : Optional.empty();
        // Read last: papers are thrown away only once their version is here, and then the answer says so.
        ClusterMap held =
                maps.read().orElseThrow(() -> new NoSuchFileException(maps.dir().toString()));
        discard(all.stream().filter(paper -> paper.version <= held.version()).toList());
        return new Vote(
                held,
                papers.stream().mapToLong(Paper::ballot).max().orElse(0),
                last.map(Paper::ballot).orElse(0L),
                accepted,
                given.stream()
                        .anyMatch(paper ->
                                paper.version > held.version() && all.stream().noneMatch(paper::isNamedAs)));
    }

    private void discard(List<Paper> decided) throws IOException {
        if (!decided.isEmpty()) {
            // Whoever wrote the map may not have come to that yet.
            Folders.sync(maps.dir());
        }
        for (Paper paper : decided) {
            Files.deleteIfExists(paper.file);
        }
    }

    private static Optional<ClusterMap> read(Paper paper) throws IOException {
        try {
            return Optional.of(MapText.parse(Files.readString(paper.file)));
        } catch (NoSuchFileException decided) {
            return Optional.empty();
        }
    }

    private List<Paper> papers() throws IOException {
        if (!Files.isDirectory(dir)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(dir)) {
            return named(files.toList());
        }
    }

    private static List<Paper> named(List<Path> files) {
        return files.stream()
                .flatMap(file -> Stream.of(NAME.matcher(String.valueOf(file.getFileName())))
                        .filter(Matcher::matches)
                        .map(name -> new Paper(
                                file,
                                Integer.parseInt(name.group(1)),
                                Long.parseLong(name.group(2)),
                                name.group(3).equals("proposal"))))
                .toList();
    }
}
