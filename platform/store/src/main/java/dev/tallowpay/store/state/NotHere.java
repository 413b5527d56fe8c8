package dev.tallowpay.store.state;

/** A request's owner is not open on this shard. Thrown only before anything has been changed. */
final class NotHere extends RuntimeException {
    private static final long serialVersionUID = 1;

    NotHere() {
        super(null, null, false, false);
    }
}
