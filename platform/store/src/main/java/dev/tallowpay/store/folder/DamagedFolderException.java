package dev.tallowpay.store.folder;

import java.io.IOException;

/** A folder's parts do not make a whole, as after a copy that broke off. */
public final class DamagedFolderException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedFolderException(String message) {
        super(message);
    }
}
