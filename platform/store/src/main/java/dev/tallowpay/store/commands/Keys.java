package dev.tallowpay.store.commands;

import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Applied;
import dev.tallowpay.store.api.v4.Decision;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Recalled;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.SettledKey;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.recent.Past;
import dev.tallowpay.store.requests.Answers;
import dev.tallowpay.store.requests.Step;
import dev.tallowpay.store.rows.ExpiringKeys;
import org.jspecify.annotations.Nullable;

/** Finds a settled key, wherever it is kept: in history or, for a day, in a row. */
public record Keys(Past past, ExpiringKeys expiring, Step step) {
    /** Null if it is open. */
    public @Nullable SettledKey find(byte[] owner, byte[] serial, Recalled sealed) {
        Recalled found = past.key(owner, serial, sealed);
        return switch (found.getKeyCase()) {
            case SETTLED -> found.getSettled();
            case ENTRY -> keyOf(found.getEntry());
            case KEY_NOT_SET -> expiring.find(owner, serial);
        };
    }

    /** What to answer a write that bears a settled key. */
    public static Answer replay(SettledKey settled, Write write) {
        boolean same = settled.getKey().getFingerprint().equals(write.getKey().getFingerprint());
        if (!same && !write.hasCloseKey() && settled.getDeclined().getReason() != Decline.Reason.KEY_CLOSED) {
            return Answers.rejected(Rejection.Reason.KEY_REUSED);
        }
        Decision.Builder decision = Decision.newBuilder()
                .setReplayed(true)
                .setRequestId(settled.getKey().getRequestId());
        return Answers.decided(
                settled.hasDeclined()
                        ? decision.setDeclined(settled.getDeclined())
                        : decision.setApplied(settled.getApplied()));
    }

    private SettledKey keyOf(Entry entry) {
        Applied.Builder result = Applied.newBuilder();
        if (entry.getKind() == Entry.Kind.TOP_UP) {
            result.setCredit(entry.getSerial());
        } else if (entry.getKind() == Entry.Kind.REFUND) {
            result = Payments.refunded(entry, step);
        }
        return SettledKey.newBuilder().setKey(entry.getKey()).setApplied(result).build();
    }
}
