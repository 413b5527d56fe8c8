package dev.tallowpay.ledger;

import com.google.protobuf.ByteString;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.RequestView;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Referrals;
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
 */
record ReferredKey(Exchange exchange, String merchant, long afterMs) {
    /** The write needs nothing but its kind. The consumer is given the store's answer, and must answer. */
    void decide(Write.Builder write, Consumer<Span> answered) {
        RequestView view = exchange.view();
        write.setOwner(Names.merchant(merchant))
                .setKey(Key.newBuilder()
                        .setText(text())
                        .setFingerprint(ByteString.copyFrom(view.fingerprint().toByteArray()))
                        .setRequestId(Names.text(view.requestId().text())))
                .setEpoch(ThreadLocalRandom.current().nextLong() | 1);
        Request.Builder request = Request.newBuilder()
                .setOpeningCredit(exchange.openingCredit())
                .setAfterMs(afterMs)
                .setCommand(Command.newBuilder().setWrite(write));
        there().ask(subject(), request.build().toByteArray(), answered);
    }

    void lookUp(Consumer<Span> answered) {
        there().query(subject(), Query.newBuilder().setLookUpKey(text()), answered);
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

    /** Passed on as it is, a refusal by the merchant's shard would hold back all callers of the operator's. */
    private Exchange there() {
        return exchange.with(exchange.call(), failure -> {
            if (failure instanceof Reply.Refused(Cause cause) && cause != Cause.EXPIRED && cause != Cause.KEY_RETIRED) {
                exchange.answer(Rejection.Reason.PRICES_UNAVAILABLE);
            } else {
                exchange.done().accept(failure);
            }
        });
    }
}
