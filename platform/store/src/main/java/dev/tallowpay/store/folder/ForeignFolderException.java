package dev.tallowpay.store.folder;

import java.io.IOException;

/** A folder, or a part of it, is another's. */
public final class ForeignFolderException extends IOException {
    private static final long serialVersionUID = 1;

    public ForeignFolderException(String message) {
        super(message);
    }
}
