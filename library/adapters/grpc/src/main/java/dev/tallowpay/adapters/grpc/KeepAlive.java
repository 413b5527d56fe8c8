package dev.tallowpay.adapters.grpc;

import io.grpc.ManagedChannelBuilder;
import java.lang.reflect.Field;
import java.lang.reflect.InaccessibleObjectException;
import java.util.concurrent.TimeUnit;

/**
 * Makes a channel leave a connection that has gone silent. With keep-alive on, gRPC also has Linux drop a connection that
 * acknowledges nothing for 20 s, long before any ping is due.
 */
final class KeepAlive {
    /** A stock server hangs up on a caller that pings more often. */
    private static final long PING_MINUTES = 5;

    private KeepAlive() {}

    static void turnOnUnlessChosen(ManagedChannelBuilder<?> builder) {
        if (isOff(builder)) {
            builder.keepAliveTime(PING_MINUTES, TimeUnit.MINUTES);
        }
    }

    /** No builder has a getter. One whose setting cannot be read is left as it is. */
    private static boolean isOff(ManagedChannelBuilder<?> builder) {
        try {
            Field time = builder.getClass().getDeclaredField("keepAliveTimeNanos");
            time.setAccessible(true);
            return Long.valueOf(Long.MAX_VALUE).equals(time.get(builder));
        } catch (ReflectiveOperationException | InaccessibleObjectException | SecurityException unreadable) {
            return false;
        }
    }
}
