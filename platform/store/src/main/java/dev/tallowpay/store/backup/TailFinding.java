package dev.tallowpay.store.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * How a replica's data stands to its group's log in the archive.
 *
 * @param endMs the time at which that log ends, or 0 if there is none
 * @param damage why it was not read further, or nothing
 */
public record TailFinding(Kind kind, long endMs, String damage) {
    /** Of the replica. */
    public enum Kind {
        /** It has all that the archive has. */
        WHOLE,
        /** The archive has all of its writes, and goes further. */
        BEHIND,
        /** It has taken writes or credits in place of what the archive has. */
        FORKED,
        /** It is behind, and so is the control group: the archive's state would not fit the cluster's groups or keys. */
        OUTGROWN
    }

    public static final TailFinding NOTHING = new TailFinding(Kind.WHOLE, 0, "");

    public static TailFinding parse(byte[] bytes) {
        String[] words = new String(bytes, UTF_8).split(" ", 3);
        return new TailFinding(Kind.valueOf(words[0]), Long.parseLong(words[1]), words[2]);
    }

    public byte[] toBytes() {
        return (kind + " " + endMs + " " + damage).getBytes(UTF_8);
    }
}
