package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tallowpay.rpc.wire.FieldWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A general transaction's change to an account: a new balance, or an entry in its feed. */
record Adjustment(byte[] owner, Standing standing, byte @Nullable [] entry) implements Fact {
    static final int WITH_ENTRY = 4;

    @Override
    public List<byte[]> owners() {
        return List.of(owner);
    }

    @Override
    public @Nullable Standing standingOf(byte[] name) {
        return Arrays.equals(name, owner) ? standing : null;
    }

    @Override
    public List<Fact> sides() {
        return List.of(this);
    }

    @Override
    public byte[] subject() {
        return owner;
    }

    @Override
    public Fact withStanding(Standing other) {
        return new Adjustment(owner, other, entry);
    }

    @Override
    public boolean hasEntry() {
        return entry != null;
    }

    @Override
    public ByteString entryOf(byte[] name, FieldWriter writer) {
        return UnsafeByteOperations.unsafeWrap(Objects.requireNonNull(entry));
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
