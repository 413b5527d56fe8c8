package dev.tallowpay.ledger;

import dev.tallowpay.domain.Account;
import dev.tallowpay.domain.Event;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.Response;
import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Counter;
import dev.tallowpay.store.api.Mutation;
import dev.tallowpay.store.api.Ops;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.Send;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Balances, and the only way to change them: a transfer, whose two entries sum to zero. */
final class Accounts {
    /**
     * How far below zero an operator may go. All money but opening credit comes from operators, and
     * it would take 9,000 of them at this limit to fill a 64-bit balance.
     */
    static final long ISSUE_LIMIT = 1_000_000_000_000_000L;

    private static final Counter BALANCE = Counter.newBuilder().setTotal(0).build();

    private final Counter shopperBalance;
    private final InstantSource wallClock;

    Accounts(long openingCredit, InstantSource wallClock) {
        this.shopperBalance = BALANCE.toBuilder().setInitial(openingCredit).build();
        this.wallClock = wallClock;
    }

    void readBalance(Exchange exchange) {
        exchange.read(
                Read.newBuilder()
                        .setCounter(balance(exchange.request().getCaller()))
                        .build(),
                found -> Response.newBuilder().setAccount(Account.newBuilder().setBalance(found.getNumber())));
    }

    /**
     * A branch that holds if the payer can afford the amount. The payer must be the transaction's
     * owner. The payee's side goes into the outbox in the same step, and cannot fail.
     *
     * @param event the kind and order id, for both parties' histories
     * @param alsoForPayee made together with the payee's credit
     */
    Branch.Builder transfer(String payer, String payee, long amount, Event.Builder event, Mutation... alsoForPayee) {
        long floor = Party.of(payer) == Party.OPERATOR ? -ISSUE_LIMIT : 0;
        event.setTimeUnixMs(wallClock.millis());
        return Branch.newBuilder()
                .addConditions(Ops.atLeast(balance(payer), floor + amount))
                .addMutations(Ops.add(balance(payer), -amount))
                .addMutations(History.append(event.setChange(-amount).setCounterparty(payee)))
                .addSends(Send.newBuilder()
                        .setOwner(payee)
                        .setEpoch(ThreadLocalRandom.current().nextLong() | 1)
                        .addMutations(Ops.add(balance(payee), amount))
                        .addMutations(History.append(event.setChange(amount).setCounterparty(payer)))
                        .addAllMutations(List.of(alsoForPayee)));
    }

    private Counter balance(String subject) {
        return Party.of(subject) == Party.SHOPPER ? shopperBalance : BALANCE;
    }
}
