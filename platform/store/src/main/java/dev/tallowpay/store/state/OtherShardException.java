package dev.tallowpay.store.state;

import java.io.IOException;

/** The stored data is sound, but of another shard. */
public final class OtherShardException extends IOException {
    private static final long serialVersionUID = 1;

    OtherShardException(String message) {
        super(message);
    }
}
