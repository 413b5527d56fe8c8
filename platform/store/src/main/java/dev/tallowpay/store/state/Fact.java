package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.store.format.UnknownFormatException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A record of the journal: something that happened to one account or two, and how they stood afterwards. */
sealed interface Fact permits Payment, Adjustment {
    List<byte[]> owners();

    /** Null if it is not about that owner. */
    @Nullable
    Standing standingOf(byte[] owner);

    /** The same, as one fact for each account. */
    List<Fact> sides();

    /** For one of the {@link #sides}: whose it is. */
    byte[] subject();

    /** For one of the {@link #sides}. */
    Fact withStanding(Standing other);

    /** Whether it added an entry to its owners' feeds. */
    boolean hasEntry();

    ByteString entryOf(byte[] owner, FieldWriter writer);

    /** The first number that it writes says which kind it is. */
    void pack(Packer out, long position);

    static Fact unpack(Unpacker in, long position) {
        long kind = in.unsigned();
        if (kind < 0 || kind > Adjustment.WITH_ENTRY) {
            throw new UnknownFormatException("the journal has a record of kind %s at %s".formatted(kind, position));
        }
        return (kind & (Payment.DEBITED | Payment.CREDITED)) == 0
                ? Adjustment.unpack((int) kind, in, position)
                : Payment.unpack((int) kind, in, position);
    }
}
