package dev.tallowpay.store.state;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.store.requests.FlatCheckout;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** An entry's commands. A packed checkout gets its bytes only when they are asked for, which is seldom. */
final class UnpackedCommands extends AbstractList<byte[]> implements RandomAccess {
    private final List<byte @Nullable []> logged;
    private final List<@Nullable FlatCheckout> checkouts;

    UnpackedCommands(int count) {
        logged = new ArrayList<>(count);
        checkouts = new ArrayList<>(count);
    }

    /** @param command null for a checkout that was packed */
    void append(byte @Nullable [] command, @Nullable FlatCheckout checkout) {
        logged.add(command);
        checkouts.add(checkout);
    }

    /** As in a {@link LogEntry}. */
    List<@Nullable FlatCheckout> checkouts() {
        return checkouts;
    }

    @Override
    public byte[] get(int place) {
        byte[] command = logged.get(place);
        return command != null ? command : requireNonNull(checkouts.get(place)).record();
    }

    @Override
    public int size() {
        return logged.size();
    }
}
