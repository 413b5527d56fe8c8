package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.FieldWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sides of a transfer that are on this shard. One such record is the key and its result, both balances, both feeds'
 * entries, and what a refund is held against.
 */
record Payment(
        FlatCredit credit, @Nullable Debit debit, @Nullable Standing credited) implements Fact {
    static final int DEBITED = 1;
    static final int CREDITED = 2;

    /** The payer's side. */
    record Debit(FlatKey once, Standing standing) {}

    @Override
    public List<byte[]> owners() {
        return List.of(credit.payer(), credit.payee());
    }

    @Override
    public @Nullable Standing standingOf(byte[] owner) {
        if (credits(owner)) {
            return credited;
        }
        return debit != null && Arrays.equals(owner, credit.payer()) ? debit.standing() : null;
    }

    boolean credits(byte[] owner) {
        return credited != null && Arrays.equals(owner, credit.payee());
    }

    @Override
    public List<Fact> sides() {
        return debit == null || credited == null
                ? List.of(this)
                : List.of(new Payment(credit, debit, null), new Payment(credit, null, credited));
    }

    @Override
    public byte[] subject() {
        return debit == null ? credit.payee() : credit.payer();
    }

    @Override
    public Fact withStanding(Standing other) {
        return debit == null
                ? new Payment(credit, null, other)
                : new Payment(credit, new Debit(debit.once(), other), null);
    }

    @Override
    public boolean hasEntry() {
        return true;
    }

    @Override
    public ByteString entryOf(byte[] owner, FieldWriter writer) {
        return credit.asPosting(writer, credits(owner));
    }

    @Override
    public void pack(Packer out, long position) {
        out.unsigned((debit == null ? 0 : DEBITED) | (credited == null ? 0 : CREDITED));
        Texts.packSubject(out, credit.payer());
        Texts.packSubject(out, credit.payee());
        Texts.pack(out, credit.reference(), idOf(credit.payer()));
        out.unsigned(credit.amount()).unsigned(credit.kind()).unsigned(credit.timeMillis());
        if (debit != null) {
            FlatKey once = debit.once();
            Texts.pack(out, once.key());
            Texts.pack(out, once.requestId(), once.key());
            debit.standing().pack(out.counted(once.fingerprint()), position);
        }
        if (credited != null) {
            credited.pack(out, position);
        }
    }

    static Payment unpack(int sides, Unpacker in, long position) {
        byte[] payer = Texts.unpack(in);
        FlatCredit credit = new FlatCredit(
                payer,
                Texts.unpack(in),
                Texts.unpack(in, idOf(payer)),
                in.unsigned(),
                (int) in.unsigned(),
                in.unsigned(),
                0);
        Debit debit = null;
        if ((sides & DEBITED) != 0) {
            byte[] key = Texts.unpack(in);
            byte[] requestId = Texts.unpack(in, key);
            debit = new Debit(new FlatKey(key, in.counted(), requestId), Standing.unpack(in, position));
        }
        return new Payment(credit, debit, (sides & CREDITED) == 0 ? null : Standing.unpack(in, position));
    }

    /** What follows the first colon, if there is one. */
    private static byte[] idOf(byte[] subject) {
        for (int i = 0; i < subject.length; i++) {
            if (subject[i] == ':') {
                return Arrays.copyOfRange(subject, i + 1, subject.length);
            }
        }
        return subject;
    }
}
