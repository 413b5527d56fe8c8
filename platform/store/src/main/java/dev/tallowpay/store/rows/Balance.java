package dev.tallowpay.store.rows;

import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Account;
import java.math.BigInteger;

/**
 * An {@link Account}. A credit cannot be turned down, since its payer has paid, and nothing bounds the money that
 * operators issue. So what 64 bits have no room for is carried. While anything is, the rest covers any payment.
 */
public record Balance(long amount, long carried, long held, long sequence) {
    static final long CARRY = 1L << 62;

    /** Zeros if the row is empty. */
    static Balance ofRow(byte[] row) {
        long amount = 0;
        long carried = 0;
        long held = 0;
        long sequence = 0;
        for (FieldReader in = new FieldReader(Span.of(row)); in.next(); ) {
            switch (in.number()) {
                case Account.BALANCE_FIELD_NUMBER -> amount = in.sint64();
                case Account.CARRIED_FIELD_NUMBER -> carried = in.integer();
                case Account.HELD_FIELD_NUMBER -> held = in.integer();
                default -> sequence = in.integer();
            }
        }
        return new Balance(amount, carried, held, sequence);
    }

    /** Never empty. */
    byte[] toRow(FieldWriter writer) {
        return writer.sint64(Account.BALANCE_FIELD_NUMBER, amount)
                .integer(Account.CARRIED_FIELD_NUMBER, carried)
                .integer(Account.HELD_FIELD_NUMBER, held)
                .presentInteger(Account.SEQUENCE_FIELD_NUMBER, sequence)
                .finish();
    }

    /** How many carries a change makes, or takes back. */
    static long carries(long amount, long carried, long change) {
        if (change > 0 && amount > Long.MAX_VALUE - change) {
            return 1;
        }
        return carried > 0 && amount + change < CARRY ? -1 : 0;
    }

    public Account toAccount() {
        return Account.newBuilder()
                .setBalance(amount)
                .setCarried(carried)
                .setHeld(held)
                .setSequence(sequence)
                .build();
    }

    /** With what is carried, and without what is held. */
    public static BigInteger whole(Account account) {
        return BigInteger.valueOf(account.getCarried())
                .multiply(BigInteger.valueOf(CARRY))
                .add(BigInteger.valueOf(account.getBalance()));
    }
}
