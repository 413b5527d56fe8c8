package dev.tallowpay.ledger;

import dev.tallowpay.domain.Account;
import dev.tallowpay.domain.Event;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.Response;
import dev.tallowpay.store.api.Credit;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.Transfer;
import dev.tallowpay.store.api.Transfers;
import java.time.InstantSource;
import java.util.concurrent.ThreadLocalRandom;

/** Balances, and the only way to change them: a transfer, whose two entries sum to zero. */
final class Accounts {
    /**
     * How far below zero an operator may go. All money but opening credit comes from operators, and
     * it would take 9,000 of them at this limit to fill a 64-bit balance.
     */
    static final long ISSUE_LIMIT = 1_000_000_000_000_000L;

    private final long openingCredit;
    private final InstantSource wallClock;

    Accounts(long openingCredit, InstantSource wallClock) {
        this.openingCredit = openingCredit;
        this.wallClock = wallClock;
    }

    void readBalance(Exchange exchange) {
        exchange.read(
                Read.newBuilder()
                        .setCounter(Transfers.balance(opening(exchange.request().getCaller())))
                        .build(),
                found -> Response.newBuilder().setAccount(Account.newBuilder().setBalance(found.getNumber())));
    }

    /**
     * It is made if the payer, who must be the caller, can afford the amount. The payee's side goes into the outbox in the
     * same step, and cannot fail.
     *
     * @param orderId empty if there is none
     */
    Transfer.Builder transfer(String payer, String payee, long amount, Event.Kind kind, String orderId) {
        return Transfer.newBuilder()
                .setPayee(payee)
                .setPayerInitial(opening(payer))
                .setFloor(Party.of(payer) == Party.OPERATOR ? -ISSUE_LIMIT : 0)
                .setEpoch(ThreadLocalRandom.current().nextLong() | 1)
                .setCredit(Credit.newBuilder()
                        .setPayer(payer)
                        .setAmount(amount)
                        .setKind(kind.getNumber())
                        .setReference(orderId)
                        .setTimeUnixMs(wallClock.millis())
                        .setPayeeInitial(opening(payee)));
    }

    private long opening(String subject) {
        return Party.of(subject) == Party.SHOPPER ? openingCredit : 0;
    }
}
