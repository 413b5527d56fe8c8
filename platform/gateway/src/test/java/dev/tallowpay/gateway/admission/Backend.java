package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.EdgeBench.SECOND;

import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Landings;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The tiers behind the gateways: for each shard, a ledger that can be frozen, in front of a store of finite speed. What a
 * frozen ledger was sent reaches the store all at once.
 */
final class Backend implements Service {
    private static final long LATENCY = SECOND / 100;
    private static final long SILENCE_NOTICED = SECOND * 13 / 100;
    private static final Reply ANSWER = new Reply.Answer(new byte[0]);

    final Windows sent = new Windows();
    final Windows stored = new Windows();

    /** Whether answers say when their calls were sent to the store, as those of the real tiers do. */
    boolean timesLandings;

    private final EdgeBench bench;
    private final long serviceNanos;
    private final long[] freeAt;
    private final long[] thawsAt;
    private long frozeAt;

    Backend(EdgeBench bench, int shards, double perSecond) {
        this.bench = bench;
        serviceNanos = (long) (SECOND * shards / perSecond);
        freeAt = new long[shards];
        thawsAt = new long[shards];
    }

    /** Freezes the ledgers of the first so many shards. */
    void freeze(int shards, double fromS, double toS) {
        bench.at((long) (fromS * SECOND), () -> {
            frozeAt = bench.nanos();
            Arrays.fill(thawsAt, 0, shards, (long) (toS * SECOND));
        });
    }

    @Override
    public void call(Call call, Consumer<Reply> done) {
        long now = bench.nanos();
        long deadline = call.context().deadline().nanos();
        call.context().feedback().sentOn();
        sent.count(now);
        boolean silent = now < thawsAt[call.shard()] && now - frozeAt > SILENCE_NOTICED;
        if (silent && !call.context().refuseBy().expiredAt(now)) {
            bench.at(now + LATENCY / 4, () -> done.accept(new Reply.Refused(Cause.UNAVAILABLE)));
            return;
        }
        long reaches = Math.max(now, thawsAt[call.shard()]);
        long starts = Math.max(reaches, freeAt[call.shard()]);
        if (reaches < deadline) {
            stored.count(reaches);
        }
        if (starts + LATENCY > deadline) {
            bench.at(deadline, () -> done.accept(new Reply.Unknown(Cause.EXPIRED)));
            return;
        }
        freeAt[call.shard()] = starts + serviceNanos;
        bench.at(starts + LATENCY, () -> {
            call.context().feedback().queued(starts - now);
            if (timesLandings) {
                Landings.note(call.context().feedback(), reaches);
            }
            done.accept(ANSWER);
        });
    }
}
