package dev.tallowpay.overload;

/**
 * The HTTP/2 settings with which a device hears from one Tallowpay gateway that another is unfit. A gateway's name is 16 bits
 * for its index plus one, under 15 bits for its zone. The zone is 0 if all have the same.
 */
public final class StandbySetting {
    /** From a gateway, in its first settings: its name. From a device: the name of the gateway that it wants news of. */
    public static final char NAME = 0xf7a2;

    /** From a gateway: the name that it was given, if that gateway has become unfit. 0 when it is fit again. */
    public static final char UNFIT = 0xf7a3;

    /** Fewer gateways give no names: of two, neither can tell which is cut off. */
    public static final int LEAST_FLEET = 3;

    private static final int INDEX_BITS = 16;

    private StandbySetting() {}

    public static int name(int index, int zone) {
        return (zone << INDEX_BITS) | (index + 1);
    }

    public static int index(int name) {
        return (name & ((1 << INDEX_BITS) - 1)) - 1;
    }

    /** Whether the loss of one gateway is likely to spare the other, as far as the fleet's layout allows. */
    public static boolean apart(int one, int other) {
        return one != other && (one >>> INDEX_BITS == 0 || one >>> INDEX_BITS != other >>> INDEX_BITS);
    }
}
