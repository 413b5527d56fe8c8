package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A record of the journal: something that happened to one account or two, and how they stood afterwards. */
sealed interface Fact permits Payment, Adjustment {
    /** By owner. */
    Map<String, Standing> standings();

    /** What it added to the feed of one of its owners, if anything. */
    @Nullable
    ByteString entryOf(String owner);

    /** The first number that it writes says which kind it is. */
    void pack(Packer out, long position);

    static Fact unpack(Unpacker in, long position) {
        int kind = (int) in.unsigned();
        return (kind & (Payment.DEBITED | Payment.CREDITED)) == 0
                ? Adjustment.unpack(kind, in, position)
                : Payment.unpack(kind, in, position);
    }
}
