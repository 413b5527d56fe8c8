package dev.tallowpay.rpc;

/** Lets a stand-in for the tiers report what only a link can. */
public final class Landings {
    private Landings() {}

    /** The call was sent to its last tier at that moment. */
    public static void note(Feedback feedback, long at) {
        feedback.sentAt(at);
    }
}
