package dev.tallowpay.cluster.error;

/** The cluster did not do what was asked of it. Its message is written for the operator. */
public final class ClusterException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ClusterException(String message) {
        super(message);
    }

    public ClusterException(String message, Throwable cause) {
        super(message + ": " + cause, cause);
    }
}
