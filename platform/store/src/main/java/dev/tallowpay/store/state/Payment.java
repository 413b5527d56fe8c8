package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Credit;
import dev.tallowpay.store.api.OnceKey;
import dev.tallowpay.store.api.Transfers;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The sides of a transfer that are on this shard. One such record is the key and its result, both balances, both feeds'
 * entries, and what a refund is held against.
 *
 * @param once the payer's, if it was debited here
 */
record Payment(
        String payee,
        Credit credit,
        OnceKey once,
        @Nullable Standing debited,
        @Nullable Standing credited) implements Fact {
    static final int DEBITED = 1;
    static final int CREDITED = 2;

    @Override
    public Map<String, Standing> standings() {
        if (debited == null) {
            return Map.of(payee, Objects.requireNonNull(credited));
        }
        return credited == null
                ? Map.of(credit.getPayer(), debited)
                : Map.of(credit.getPayer(), debited, payee, credited);
    }

    @Override
    public ByteString entryOf(String owner) {
        return credited != null && owner.equals(payee)
                ? Transfers.payeesPosting(credit)
                : Transfers.payersPosting(payee, credit);
    }

    @Override
    public void pack(Packer out, long position) {
        out.unsigned((debited == null ? 0 : DEBITED) | (credited == null ? 0 : CREDITED));
        Texts.packSubject(out, credit.getPayer());
        Texts.packSubject(out, payee);
        Texts.pack(out, credit.getReference(), idOf(credit.getPayer()));
        out.unsigned(credit.getAmount()).unsigned(credit.getKind()).unsigned(credit.getTimeUnixMs());
        if (debited != null) {
            Texts.pack(out, once.getKey());
            Texts.pack(out, once.getRequestId(), once.getKey());
            debited.pack(out.counted(once.getFingerprint()), position);
        }
        if (credited != null) {
            credited.pack(out, position);
        }
    }

    static Payment unpack(int sides, Unpacker in, long position) {
        String payer = Texts.unpack(in);
        String payee = Texts.unpack(in);
        Credit credit = Credit.newBuilder()
                .setPayer(payer)
                .setReference(Texts.unpack(in, idOf(payer)))
                .setAmount(in.unsigned())
                .setKind((int) in.unsigned())
                .setTimeUnixMs(in.unsigned())
                .build();
        OnceKey once = OnceKey.getDefaultInstance();
        Standing debited = null;
        if ((sides & DEBITED) != 0) {
            String key = Texts.unpack(in);
            once = OnceKey.newBuilder()
                    .setKey(key)
                    .setRequestId(Texts.unpack(in, key))
                    .setFingerprint(in.counted())
                    .build();
            debited = Standing.unpack(in, position);
        }
        return new Payment(
                payee, credit, once, debited, (sides & CREDITED) == 0 ? null : Standing.unpack(in, position));
    }

    private static String idOf(String subject) {
        return subject.substring(subject.indexOf(':') + 1);
    }
}
