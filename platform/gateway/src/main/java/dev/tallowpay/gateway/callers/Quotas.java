package dev.tallowpay.gateway.callers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * Holds the callers that have a limit to it, over all gateways. Each gateway keeps the caller's whole bucket, and also takes
 * from it what the others say that they have let in. So the limit is the same however the caller spreads its requests.
 *
 * <p>Any thread may {@link #take}. The rest is for the node's loop.
 */
public final class Quotas {
    private volatile Map<String, Quota> bySubject = Map.of();

    /** Replaces the limits, which are requests a second by subject. */
    public void use(Map<String, Integer> limits) {
        Map<String, Quota> next = new HashMap<>();
        limits.forEach((subject, limit) -> {
            Quota known = bySubject.get(subject);
            next.put(subject, known != null && known.perSecond == limit ? known : new Quota(limit));
        });
        bySubject = next;
    }

    /** Returns 0 if the request may go on, and otherwise the nanoseconds until one may. */
    public long take(String subject, long now) {
        Map<String, Quota> quotas = bySubject;
        Quota quota = quotas.isEmpty() ? null : quotas.get(subject);
        return quota == null ? 0 : quota.take(now);
    }

    /** What this gateway has let in since the last call, for the others to {@link #hear}. Call it ten times a second. */
    public ByteBuffer news() {
        var news = new ByteArrayOutputStream(0);
        bySubject.forEach((subject, quota) -> {
            int count = quota.report();
            if (count > 0) {
                byte[] name = subject.getBytes(UTF_8);
                news.writeBytes(ByteBuffer.allocate(Short.BYTES + name.length + Integer.BYTES)
                        .putShort((short) name.length)
                        .put(name)
                        .putInt(count)
                        .array());
            }
        });
        return ByteBuffer.wrap(news.toByteArray());
    }

    public void hear(ByteBuffer news, long now) {
        while (news.hasRemaining()) {
            byte[] name = new byte[news.getShort()];
            int count = news.get(name).getInt();
            Quota quota = bySubject.get(new String(name, UTF_8));
            if (quota != null) {
                quota.takenElsewhere(count, now);
            }
        }
    }
}
