package dev.tallowpay.overload;

/**
 * Who asks for room in a {@link Gate}, and for how much.
 *
 * @param caller a well-mixed hash of whoever sent the call; 0 if that is unknown
 * @param tenant likewise, of whoever the call is about
 * @param weight the call's cost, where an ordinary call is 1
 * @param scarce whether the server that asks is itself behind, and so has nothing to spare for a heavy user
 */
public record Claim(long caller, long tenant, int weight, boolean scarce) {
    public static final Claim ANONYMOUS = new Claim(0, 0, 1);

    /** For a backlog, which takes spare capacity and no more. It gives way as a heavy caller does. */
    public static final Claim SPARE = new Claim(-1, -1, 1);

    public Claim(long caller, long tenant, int weight) {
        this(caller, tenant, weight, false);
    }
}
