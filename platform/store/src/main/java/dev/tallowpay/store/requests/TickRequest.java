package dev.tallowpay.store.requests;

import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Tick;
import java.util.concurrent.ThreadLocalRandom;

/** The command that moves a group's time. */
public final class TickRequest {
    private TickRequest() {}

    /** A tick that brings the group to this time, if its clock has not. */
    public static Request.Builder noEarlierThan(long timeMs) {
        Tick.Builder tick =
                Tick.newBuilder().setEpoch(ThreadLocalRandom.current().nextLong() | 1);
        return Request.newBuilder()
                .setAfterMs(timeMs)
                .setCommand(Command.newBuilder().setTick(tick));
    }
}
