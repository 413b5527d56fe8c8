package dev.tallowpay.store.replica;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Trace;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Reprieve;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.commands.Reprieves;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The merchants whom this replica has turned away for want of the archive, until it has logged their {@link Reprieve}. Use on
 * the loop.
 */
final class KeptOut {
    private static final Duration LIMIT = Duration.ofSeconds(5);

    /** They fit one request. Any others are noted at their next attempts. */
    private static final int MOST_MERCHANTS = 512;

    private final Clock clock;
    private final Set<String> merchants = new LinkedHashSet<>();
    private final Set<String> notedThisSecond = new HashSet<>();
    private long secondBegan;
    private boolean all;
    private long notedAt;

    KeptOut(Clock clock) {
        this.clock = clock;
        secondBegan = clock.nanos();
    }

    void noteOwnerOf(byte[] refused) {
        Party owner;
        try {
            Request request = Request.parseFrom(refused);
            owner = request.hasQuery()
                    ? request.getQuery().getOwner()
                    : request.getCommand().getWrite().getOwner();
        } catch (InvalidProtocolBufferException malformed) {
            return;
        }
        if (clock.nanos() - secondBegan > Duration.ofSeconds(1).toNanos()) {
            secondBegan = clock.nanos();
            notedThisSecond.clear();
        }
        if (owner.hasMerchant() && merchants.size() < MOST_MERCHANTS && notedThisSecond.add(owner.getMerchant())) {
            note();
            merchants.add(owner.getMerchant());
        }
    }

    /**
     * The group takes no new key until it has read the archive. The wait may be older than this process, so it counts for
     * every hold that is still open. Those that fell due while the group served have expired already.
     */
    void noteAll() {
        note();
        all = true;
    }

    boolean isEmpty() {
        return !all && merchants.isEmpty();
    }

    /** Call it before any other write that could end a hold. A format that has no reprieve answers that it is invalid. */
    void logWith(Service leader, int shard) {
        forgetIfOld();
        if (isEmpty()) {
            return;
        }
        Reprieve.Builder reprieve = Reprieve.newBuilder().addAllMerchants(merchants);
        if (all) {
            reprieve.setAllWaitedMs(Long.MAX_VALUE);
        }
        merchants.clear();
        all = false;
        Request request = Request.newBuilder()
                .setCommand(Command.newBuilder().setReprieve(reprieve))
                .build();
        var context = CallContext.of(Flow.SETTLEMENT, Deadline.after(LIMIT, clock), Trace.NONE);
        leader.call(new Call(context, shard, request.toByteArray()), reply -> {
            if (!(reply instanceof Reply.Answer)) {
                merchants.addAll(reprieve.getMerchantsList().stream()
                        .limit(MOST_MERCHANTS - merchants.size())
                        .toList());
                all |= reprieve.hasAllWaitedMs();
            }
        });
    }

    private void note() {
        forgetIfOld();
        notedAt = clock.nanos();
    }

    /** A replica may lead again long after the outage. */
    private void forgetIfOld() {
        if (clock.nanos() - notedAt > Reprieves.GRACE.toNanos()) {
            merchants.clear();
            all = false;
        }
    }
}
