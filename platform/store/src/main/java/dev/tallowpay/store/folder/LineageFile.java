package dev.tallowpay.store.folder;

import dev.tallowpay.files.Folders;
import dev.tallowpay.raft.Forks;
import dev.tallowpay.raft.Openings;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.wire.Lineage;
import dev.tallowpay.raft.wire.Mark;
import dev.tallowpay.raft.wire.Members;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;

/** The file in which a state says which history it holds: a CRC-32C, and then a {@link Lineage}. */
public final class LineageFile {
    public static final String NAME = "lineage";

    private LineageFile() {}

    static void write(Path state, Lineage lineage) throws IOException {
        ByteBuffer body = lineage.toByteString().asReadOnlyByteBuffer();
        ByteBuffer file = ByteBuffer.allocate(Integer.BYTES + body.remaining());
        Folders.replace(state.resolve(NAME), file.putInt(crc(body)).put(body).array());
    }

    /** For a checkpoint that ends at this entry, and that its own log will not follow. */
    public static void endAt(Path checkpoint, long index) throws IOException {
        write(checkpoint, Openings.through(read(checkpoint), index));
    }

    /** For a checkpoint that was made from a state at this entry, and a log with these openings after it. */
    public static void extend(Path state, long index, List<Mark> openings, Path checkpoint) throws IOException {
        write(
                checkpoint,
                Openings.through(read(state), index).toBuilder()
                        .addAllOpenings(openings)
                        .build());
    }

    /** For a checkpoint from which these replicas all start, whoever had a vote when its last entry was written. */
    public static void nameVoters(Path checkpoint, Position last, List<Integer> voters) throws IOException {
        Members.Builder members = Members.newBuilder()
                .setIndex(last.index())
                .setTerm(last.term())
                .addAllVoters(voters)
                .addAllIncumbents(voters);
        write(checkpoint, read(checkpoint).toBuilder().setMembers(members).build());
    }

    /** Of two such files, wherever they are: whether the later history leaves the earlier before that one's last entry. */
    public static boolean partsFrom(Path later, Path earlier, long lastIndex) throws IOException {
        return Forks.partsFrom(Openings.beforeAnyFork(parse(later)), parse(earlier), lastIndex);
    }

    static boolean isIn(Path state) {
        return !Files.notExists(state.resolve(NAME));
    }

    /** The state of an earlier release has none. */
    static Lineage read(Path state) throws IOException {
        return isIn(state) ? Openings.beforeAnyFork(parse(state.resolve(NAME))) : Lineage.getDefaultInstance();
    }

    private static Lineage parse(Path file) throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
        if (bytes.remaining() < Integer.BYTES || bytes.getInt() != crc(bytes)) {
            throw new DamagedFolderException(file + " fails its checksum");
        }
        return Lineage.parseFrom(bytes);
    }

    private static int crc(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.duplicate());
        return (int) crc.getValue();
    }
}
