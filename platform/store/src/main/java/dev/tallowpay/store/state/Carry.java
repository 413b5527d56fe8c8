package dev.tallowpay.store.state;

import static dev.tallowpay.store.api.Transfers.ACCOUNT;
import static dev.tallowpay.store.api.Transfers.CARRIED;
import static dev.tallowpay.store.api.Transfers.CARRY;
import static dev.tallowpay.store.api.Transfers.LEAST_WITH_CARRY;

import dev.tallowpay.store.api.Transfers;

/**
 * Lets a balance pass 64 bits. A credit cannot be turned down, since its payer has paid and may be on another shard, and
 * nothing bounds the money that operators issue. So a second total takes what the first has no room for.
 */
final class Carry {
    private Carry() {}

    static boolean overflows(long balance, long credit) {
        return balance > Long.MAX_VALUE - credit;
    }

    static boolean runsLow(long before, long after) {
        return before >= LEAST_WITH_CARRY && after < LEAST_WITH_CARRY;
    }

    /** Before a credit that {@link #overflows}. */
    static void makeRoom(Owner owner, long balance) {
        move(owner, balance, 1);
    }

    /** After a debit by which the balance {@link #runsLow}. */
    static void refill(Owner owner, long balance) {
        if (owner.count(Transfers.carried()) > 0) {
            move(owner, balance, -1);
        }
    }

    private static void move(Owner owner, long balance, int carries) {
        owner.setTotal(ACCOUNT, balance - carries * CARRY);
        owner.setTotal(CARRIED, owner.count(Transfers.carried()) + carries);
    }
}
