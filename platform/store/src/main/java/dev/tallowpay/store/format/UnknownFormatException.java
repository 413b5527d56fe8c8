package dev.tallowpay.store.format;

/**
 * A later release has written what this build cannot read. That is no damage, so nothing repairs or replaces it: the
 * exception ends the process, and its data stays as it is.
 */
public final class UnknownFormatException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnknownFormatException(String finding) {
        super(finding + ", and this build reads formats 1 to " + KnownCommands.NEWEST_FORMAT
                + ". The data is whole: start this node with a later release");
    }
}
