package dev.tallowpay.ledger;

import com.google.protobuf.ByteString;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.RequestView;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Referrals;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Applied;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.api.v4.Write;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * The request's key, which its operator's shard has left to a merchant's. Only that one can say what became of it.
 *
 * @param merchant its id
 * @param afterMs the time of the answer that said so. A restore then never has the decision without the way to it
 * @param pledged as that answer had it
 */
record ReferredKey(Exchange exchange, String merchant, long afterMs, long pledged) {
    /** From the answer of the operator's shard. */
    static ReferredKey of(Exchange exchange, Answer referral) {
        Applied applied = referral.getDecision().getApplied();
        return new ReferredKey(exchange, applied.getReferredTo(), referral.getTimeMs(), applied.getPledged());
    }

    /** The write needs nothing but its kind. The consumer is given the store's answer, and must answer. */
    void decide(Write.Builder write, Consumer<Span> answered) {
        RequestView view = exchange.view();
        write.setOwner(Names.merchant(merchant))
                .setKey(Key.newBuilder()
                        .setText(text())
                        .setFingerprint(ByteString.copyFrom(view.fingerprint().toByteArray()))
                        .setRequestId(Names.text(view.requestId().text())))
                .setPledged(pledged)
                .setEpoch(ThreadLocalRandom.current().nextLong() | 1);
        Request.Builder request = Request.newBuilder()
                .setOpeningCredit(exchange.openingCredit())
                .setAfterMs(afterMs)
                .setCommand(Command.newBuilder().setWrite(write));
        OtherShards.forCallsOf(exchange).ask(subject(), request.build().toByteArray(), answered);
    }

    void lookUp(Consumer<Span> answered) {
        OtherShards.forCallsOf(exchange).query(subject(), Query.newBuilder().setLookUpKey(text()), answered);
    }

    String operator() {
        return Party.OPERATOR.id(exchange.view().caller()).text();
    }

    Span subject() {
        return Span.of(Party.MERCHANT.subject(merchant));
    }

    private Text text() {
        return Referrals.keyAtMerchant(
                operator(), Names.text(exchange.view().key().text()));
    }
}
