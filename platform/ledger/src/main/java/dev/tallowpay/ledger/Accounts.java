package dev.tallowpay.ledger;

import dev.tallowpay.domain.Account;
import dev.tallowpay.domain.Event;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Credit;
import dev.tallowpay.store.api.Findings;
import dev.tallowpay.store.api.Found;
import dev.tallowpay.store.api.Query;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.Transfer;
import dev.tallowpay.store.api.Transfers;
import java.time.InstantSource;
import java.util.concurrent.ThreadLocalRandom;

/** Balances, and the only way to change them: a transfer, whose two entries sum to zero. */
final class Accounts {
    /** How far below zero an operator may go. */
    static final long ISSUE_LIMIT = 1_000_000_000_000_000L;

    private final long openingCredit;
    private final InstantSource wallClock;

    Accounts(long openingCredit, InstantSource wallClock) {
        this.openingCredit = openingCredit;
        this.wallClock = wallClock;
    }

    void readBalance(Exchange exchange) {
        Read balance = Read.newBuilder()
                .setCounter(Transfers.balance(opening(exchange.view().caller())))
                .build();
        exchange.read(balance, found -> {
            long total = FieldReader.sint64Of(found, Found.NUMBER_FIELD_NUMBER);
            if (total < Transfers.LEAST_WITH_CARRY) {
                exchange.answer(
                        Response.newBuilder().setAccount(Account.newBuilder().setBalance(total)));
            } else {
                readWithCarry(exchange, balance);
            }
        });
    }

    /** Both parts at one instant. Hardly any account has the second, which costs the store another row. */
    private static void readWithCarry(Exchange exchange, Read balance) {
        Query.Builder query = Query.newBuilder()
                .setOwner(exchange.view().caller().text())
                .addReads(balance)
                .addReads(Read.newBuilder().setCounter(Transfers.carried()));
        exchange.ask(StoreRequest.newBuilder().setQuery(query).build().toByteArray(), answer -> {
            Findings parts = Trusted.parse(Findings.parser(), answer);
            exchange.answer(Response.newBuilder()
                    .setAccount(Account.newBuilder()
                            .setBalance(parts.getFound(0).getNumber())
                            .setCarried(parts.getFound(1).getNumber())));
        });
    }

    /**
     * The {@link StoreRequest} for a transfer from the caller. It is made if the caller can afford the amount. The payee's
     * side goes into the outbox in the same step, and cannot fail.
     *
     * @param reference by which the credit is found in the payee's account: the order's id, if there is an order
     * @param declined the result if the caller cannot
     */
    byte[] transfer(Exchange exchange, Span payee, long amount, Event.Kind kind, Span reference, Span declined) {
        Span payer = exchange.view().caller();
        FieldWriter transfer = exchange.writer().begin(StoreRequest.TRANSFER_FIELD_NUMBER);
        exchange.view().writeOnceKey(transfer.begin(Transfer.ONCE_FIELD_NUMBER)).end();
        transfer.span(Transfer.PAYEE_FIELD_NUMBER, payee);
        transfer.begin(Transfer.CREDIT_FIELD_NUMBER)
                .span(Credit.PAYER_FIELD_NUMBER, payer)
                .integer(Credit.AMOUNT_FIELD_NUMBER, amount)
                .span(Credit.REFERENCE_FIELD_NUMBER, reference)
                .integer(Credit.KIND_FIELD_NUMBER, kind.getNumber())
                .integer(Credit.TIME_UNIX_MS_FIELD_NUMBER, wallClock.millis())
                .sint64(Credit.PAYEE_INITIAL_FIELD_NUMBER, opening(payee))
                .end();
        return transfer.sint64(Transfer.PAYER_INITIAL_FIELD_NUMBER, opening(payer))
                .sint64(Transfer.FLOOR_FIELD_NUMBER, Party.OPERATOR.isKindOf(payer) ? -ISSUE_LIMIT : 0)
                .span(Transfer.DECLINED_FIELD_NUMBER, declined)
                .fixed64(
                        Transfer.EPOCH_FIELD_NUMBER, ThreadLocalRandom.current().nextLong() | 1)
                .end()
                .finish();
    }

    /** The same transfer, for a transaction that has other rules too. */
    Branch.Builder transferBranch(Exchange exchange, Span payee, long amount, Event.Kind kind, Span orderId) {
        byte[] command = transfer(exchange, payee, amount, kind, orderId, Span.EMPTY);
        return Transfers.asBranch(Trusted.parse(StoreRequest.parser(), command).getTransfer());
    }

    private long opening(Span subject) {
        return Party.SHOPPER.isKindOf(subject) ? openingCredit : 0;
    }
}
