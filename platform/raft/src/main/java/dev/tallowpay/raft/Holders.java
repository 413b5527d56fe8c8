package dev.tallowpay.raft;

/**
 * How replicas are numbered. A group has three seats. The founders hold them in generation 0, and whoever takes a seat
 * over has a later generation, so no number is used twice. The founders are 0, 1 and 2.
 */
public final class Holders {
    public static final int NOBODY = -1;

    private Holders() {}

    public static int of(int seat, int generation) {
        return generation * RaftConfig.REPLICAS + seat;
    }

    public static int seat(int holder) {
        return holder % RaftConfig.REPLICAS;
    }

    public static int generation(int holder) {
        return holder / RaftConfig.REPLICAS;
    }

    /** Whether the first is an earlier holder of the second's seat. */
    static boolean precedes(int holder, int successor) {
        return holder < successor && seat(holder) == seat(successor);
    }
}
