package dev.tallowpay.raft;

/**
 * A replica's place in its group. Replicas are numbered 0, 1 and 2.
 *
 * @param preferred the replica that leads while all is well
 */
public record RaftConfig(int self, int preferred, Witnesses witnesses) {
    public static final int REPLICAS = 3;

    int[] peers() {
        return new int[] {(self + 1) % REPLICAS, (self + 2) % REPLICAS};
    }
}
