package dev.tallowpay.store.requests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.rpc.wire.Puts;
import dev.tallowpay.store.api.v4.Account;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class PutsTest {
    @Test
    void numbersOfEveryLengthComeOutAsProtobufWritesThem() {
        for (int bit = 0; bit < Long.SIZE; bit++) {
            for (long value : new long[] {(1L << bit) - 1, 1L << bit, (1L << bit) + 1, -1L << bit}) {
                byte[] out = new byte[2 * Puts.HEAD_BYTES];
                int between = Puts.signed(out, 0, Account.BALANCE_FIELD_NUMBER, value);
                int end = Puts.number(out, between, Account.HELD_FIELD_NUMBER, value);

                assertThat(Arrays.copyOf(out, end))
                        .isEqualTo(Account.newBuilder()
                                .setBalance(value)
                                .setHeld(value)
                                .build()
                                .toByteArray());
                assertThat(end - between).isEqualTo(value == 0 ? 0 : Puts.headBytes(value));
            }
        }
    }
}
