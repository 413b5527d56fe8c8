package dev.tallowpay.store.requests;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.rpc.wire.Puts;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.Notice;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A {@link Notice}, with its entry left as it came. */
public record FlatNotice(Owner to, long epoch, @Nullable FlatEntry entry, long release, long revokedBeforeS) {
    public static final FlatNotice PROBE = new FlatNotice(Owner.NOBODY, 0, null, 0, 0);

    public static FlatNotice of(Owner to, FlatEntry entry) {
        return new FlatNotice(to, 0, entry, 0, 0);
    }

    static FlatNotice sent(Owner to, long epoch, FlatEntry entry) {
        return new FlatNotice(to, epoch, entry, 0, 0);
    }

    public static FlatNotice releasing(byte[] merchant, long reservation) {
        return new FlatNotice(Owner.of(merchant), 0, null, reservation, 0);
    }

    public static FlatNotice revoking(byte[] subject, long beforeS) {
        return new FlatNotice(Owner.of(subject), 0, null, 0, beforeS);
    }

    public static FlatNotice parse(byte[] notice) {
        Fields in = new Fields(Span.of(notice));
        Owner to = in.has(Notice.TO_FIELD_NUMBER) ? Parties.ownerIn(in) : Owner.NOBODY;
        long epoch = in.fixed(Notice.EPOCH_FIELD_NUMBER);
        FlatEntry entry = in.has(Notice.ENTRY_FIELD_NUMBER) ? FlatEntry.parse(in.bytes(), false) : null;
        long release = in.number(Notice.RELEASE_FIELD_NUMBER);
        in.number(Notice.PROBE_FIELD_NUMBER);
        in.number(Notice.LOG_TIME_MS_FIELD_NUMBER);
        in.number(Notice.SENT_MS_FIELD_NUMBER);
        long revokedBeforeS = in.number(Notice.REVOKED_BEFORE_S_FIELD_NUMBER);
        in.finish();
        FlatNotice parsed = new FlatNotice(to, epoch, entry, release, revokedBeforeS);
        InvalidRequest.unless(parsed.isProbe() || to.key().length > 0, "a notice has no owner");
        return parsed;
    }

    /** Its {@linkplain StorageKeys#owner key}. */
    public byte[] owner() {
        return to.key();
    }

    public boolean isProbe() {
        return entry == null && release == 0 && revokedBeforeS == 0;
    }

    /** As it enters a stream of the outbox. It is good until the scratch is used again. */
    public Span write(Scratch out, long streamsEpoch, Step step) {
        Span written = entry == null ? Span.EMPTY : entry.bytes();
        byte[] into = out.with(StoreLimits.OWNER_BYTES + written.length());
        int at = isProbe() ? 0 : to.put(into, 0, Notice.TO_FIELD_NUMBER);
        at = Puts.fixed(into, at, Notice.EPOCH_FIELD_NUMBER, streamsEpoch);
        at = Puts.span(into, at, Notice.ENTRY_FIELD_NUMBER, written);
        at = Puts.number(into, at, Notice.RELEASE_FIELD_NUMBER, release);
        at = Puts.number(into, at, Notice.PROBE_FIELD_NUMBER, isProbe() ? 1 : 0);
        at = Puts.number(into, at, Notice.LOG_TIME_MS_FIELD_NUMBER, step.logTimeMs());
        at = Puts.number(into, at, Notice.SENT_MS_FIELD_NUMBER, entry == null ? step.timeMs() : 0);
        at = Puts.number(into, at, Notice.REVOKED_BEFORE_S_FIELD_NUMBER, revokedBeforeS);
        return new Span(into, 0, at);
    }

    /** The same for the merchant's side of a {@linkplain Movement#isSimpleSale simple sale}. */
    public static Span write(Movement sale, Owner shopper, Scratch out, long streamsEpoch, Step step) {
        byte[] into = out.with(StoreLimits.OWNER_BYTES + sale.mostEntryBytes());
        int at = requireNonNull(sale.to()).put(into, 0, Notice.TO_FIELD_NUMBER);
        at = Puts.fixed(into, at, Notice.EPOCH_FIELD_NUMBER, streamsEpoch);
        // The entry's length usually takes one byte.
        int from = at + Puts.headBytes(0);
        int length = sale.putMerchantsEntry(into, from, step.timeMs(), shopper) - from;
        if (Puts.headBytes(length) > Puts.headBytes(0)) {
            byte[] entry = Arrays.copyOfRange(into, from, from + length);
            at = Puts.span(into, at, Notice.ENTRY_FIELD_NUMBER, Span.of(entry));
        } else {
            at = Puts.begin(into, at, Notice.ENTRY_FIELD_NUMBER, length) + length;
        }
        return new Span(into, 0, Puts.number(into, at, Notice.LOG_TIME_MS_FIELD_NUMBER, step.logTimeMs()));
    }
}
