package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A general transaction's change to an account: a new balance, or an entry in its feed. */
record Adjustment(String owner, Standing standing, @Nullable ByteString entry) implements Fact {
    private static final int WITH_ENTRY = 4;

    @Override
    public Map<String, Standing> standings() {
        return Map.of(owner, standing);
    }

    @Override
    public @Nullable ByteString entryOf(String reader) {
        return entry;
    }

    @Override
    public void pack(Packer out, long position) {
        Texts.packSubject(out.unsigned(entry == null ? 0 : WITH_ENTRY), owner);
        standing.pack(out, position);
        if (entry != null) {
            out.counted(entry);
        }
    }

    static Adjustment unpack(int kind, Unpacker in, long position) {
        return new Adjustment(
                Texts.unpack(in), Standing.unpack(in, position), kind == WITH_ENTRY ? in.counted() : null);
    }
}
