package dev.tallowpay.store.replica;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tallowpay.files.Folders;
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
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The merchants whom this replica has turned away for want of the archive, until it has logged their {@link Reprieve}. Use on
 * the loop.
 */
final class KeptOut {
    private static final System.Logger LOG = System.getLogger(KeptOut.class.getName());
    private static final Duration LIMIT = Duration.ofSeconds(5);

    /** They fit one request. Any others are noted at their next attempts. */
    private static final int MOST_MERCHANTS = 512;

    private final Clock clock;
    private final Merchants judged = new Merchants();
    private final Merchants unjudged = new Merchants();
    private Consumer<Boolean> saveAll = _ -> {};
    private CompletableFuture<?> saving = CompletableFuture.completedFuture(true);
    private boolean all;
    private long notedAt;

    KeptOut(Clock clock) {
        this.clock = clock;
    }

    /**
     * Lets a wait of the whole group outlast this process, which may be restarted just when the archive is back.
     *
     * @param disk runs what would hold up the loop
     */
    void rememberIn(Path file, Executor disk) {
        if (Files.exists(file)) {
            noteAll();
        }
        saveAll = waited -> saving = saving.thenRunAsync(() -> save(file, waited), disk);
    }

    private static void save(Path file, boolean waited) {
        try {
            if (waited) {
                Folders.replace(file, new byte[0]);
            } else {
                Files.deleteIfExists(file);
            }
        } catch (IOException e) {
            LOG.log(Level.WARNING, "Cannot save {0}: {1}", file, e.getMessage());
        }
    }

    void noteOwnerOf(byte[] refused) {
        judged.addOwnerOf(refused);
    }

    /** The archive may only be slow. Its owner's holds must last until that is known. */
    void noteUnjudged(byte[] refused) {
        unjudged.addOwnerOf(refused);
    }

    /**
     * The group takes no new key until it has read the archive. The wait may be older than this process, so it counts for
     * every hold that is still open. Those that fell due while the group served have expired already.
     */
    void noteAll() {
        note();
        setAll(true);
    }

    boolean isEmpty() {
        return !all && judged.ids.isEmpty() && unjudged.ids.isEmpty();
    }

    /** Call it before any other write that could end a hold. A format that lacks either kind of reprieve answers that it is invalid. */
    void logWith(Service leader, int shard) {
        forgetIfOld();
        if (!unjudged.ids.isEmpty()) {
            leader.call(callFor(Reprieve.newBuilder().addAllUnjudged(unjudged.take()), shard), _ -> {});
        }
        if (!all && judged.ids.isEmpty()) {
            return;
        }
        Reprieve.Builder reprieve = Reprieve.newBuilder().addAllMerchants(judged.take());
        if (all) {
            reprieve.setAllWaitedMs(Long.MAX_VALUE);
        }
        all = false;
        leader.call(callFor(reprieve, shard), reply -> {
            if (!(reply instanceof Reply.Answer)) {
                reprieve.getMerchantsList().stream()
                        .limit(MOST_MERCHANTS - judged.ids.size())
                        .forEach(judged.ids::add);
                all |= reprieve.hasAllWaitedMs();
            } else if (reprieve.hasAllWaitedMs() && !all) {
                saveAll.accept(false);
            }
        });
    }

    /** A replica may lead again, or start again, long after the outage. */
    void forgetIfOld() {
        if (clock.nanos() - notedAt > Reprieves.GRACE.toNanos()) {
            judged.ids.clear();
            unjudged.ids.clear();
            setAll(false);
        }
    }

    private Call callFor(Reprieve.Builder reprieve, int shard) {
        Request request = Request.newBuilder()
                .setCommand(Command.newBuilder().setReprieve(reprieve))
                .build();
        var context = CallContext.of(Flow.SETTLEMENT, Deadline.after(LIMIT, clock), Trace.NONE);
        return new Call(context, shard, request.toByteArray());
    }

    private void note() {
        forgetIfOld();
        notedAt = clock.nanos();
    }

    private void setAll(boolean now) {
        if (now != all) {
            saveAll.accept(now);
        }
        all = now;
    }

    /** Each is taken at most once a second. */
    private final class Merchants {
        final Set<String> ids = new LinkedHashSet<>();
        private final Set<String> notedThisSecond = new HashSet<>();
        private long secondBegan;

        void addOwnerOf(byte[] refused) {
            Party owner;
            try {
                Request request = Request.parseFrom(refused);
                owner = request.hasQuery()
                        ? request.getQuery().getOwner()
                        : request.getCommand().getWrite().getOwner();
            } catch (InvalidProtocolBufferException malformed) {
                return;
            }
            if (notedThisSecond.isEmpty()
                    || clock.nanos() - secondBegan > Duration.ofSeconds(1).toNanos()) {
                secondBegan = clock.nanos();
                notedThisSecond.clear();
            }
            if (owner.hasMerchant() && ids.size() < MOST_MERCHANTS && notedThisSecond.add(owner.getMerchant())) {
                note();
                ids.add(owner.getMerchant());
            }
        }

        List<String> take() {
            List<String> taken = List.copyOf(ids);
            ids.clear();
            return taken;
        }
    }
}
