package dev.tallowpay.rpc;

import java.time.Duration;

/** Further loops, for a node whose callers' sockets need more than one core. They own no links, and none of its state. */
public final class HelperLoops {
    private HelperLoops() {}

    /** Call on {@code home}. The new loop ends when that one does. */
    public static Loop start(Loop home, int number, Duration turnPause) {
        TurnLoop helper = new TurnLoop(Thread.currentThread().getName() + "-io-" + number, turnPause);
        home.netty().terminationFuture().addListener(_ -> helper.execute(helper::stop));
        helper.start();
        return helper;
    }
}
