package dev.tallowpay.raft;

/**
 * A replica's place in its group. Replicas are numbered 0, 1 and 2.
 *
 * @param preferred the replica that leads while all is well
 * @param mayBegin whether its disk was prepared for a new group. Only three such disks begin one
 */
public record RaftConfig(int self, int preferred, boolean mayBegin, Witnesses witnesses) {
    public static final int REPLICAS = 3;

    int[] peers() {
        return new int[] {(self + 1) % REPLICAS, (self + 2) % REPLICAS};
    }
}
