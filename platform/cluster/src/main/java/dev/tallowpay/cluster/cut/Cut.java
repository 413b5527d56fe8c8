package dev.tallowpay.cluster.cut;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.Consoles;
import dev.tallowpay.cluster.Slot;
import dev.tallowpay.rpc.ConsoleClient;
import dev.tallowpay.store.api.cut.Comparison;
import dev.tallowpay.store.api.cut.Pinned;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A checkpoint of every shard, kept by one of its replicas until this is closed. Together they hold every write that was
 * acknowledged before {@link #began}, no credit that is received but unsent, and none that is lost.
 *
 * <p>No shard takes credits while the checkpoints are made, which is what makes them fit. But nothing rests on that,
 * since a hold can run out or lose its leader: the checkpoints are compared afterwards. See journal/backup.md.
 */
final class Cut implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(20);
    private static final Duration BRIEF = Duration.ofSeconds(2);
    private static final Duration RENEWAL = Duration.ofSeconds(5);

    private final Consoles consoles;
    private final List<Slot> sources;
    private final String id = Long.toUnsignedString(new SecureRandom().nextLong());
    private final Instant began = Instant.now();
    private final ScheduledExecutorService keeper;
    private List<Pinned> pins = List.of();
    private Duration held = Duration.ZERO;

    /** The source of each shard, in order. */
    Cut(Cluster cluster, List<Slot> sources) {
        this.consoles = new Consoles(cluster);
        this.sources = sources;
        keeper = Executors.newScheduledThreadPool(
                sources.size(), Thread.ofPlatform().daemon().factory());
        for (Slot source : sources) {
            var _ = keeper.scheduleWithFixedDelay(
                    () -> tell(source, "keep"), RENEWAL.toMillis(), RENEWAL.toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    /** Throws if a node fails, or if the checkpoints do not fit together. */
    void take(List<Slot> leaders, Duration longestHold) throws IOException {
        // A first checkpoint flushes the write buffers, so that settlement need not wait for that.
        Shards.each(shards(), shard -> ask(sources.get(shard), "pin", id, "0"));
        long heldFrom = System.nanoTime();
        try {
            Shards.each(shards(), shard -> ask(leaders.get(shard), "hold", id, Long.toString(longestHold.toMillis())));
            pins = Shards.each(
                    shards(),
                    shard -> Pinned.parseFrom(ask(sources.get(shard), "pin", id, confirmedIndex(leaders.get(shard)))));
        } finally {
            Consoles.each(leaders, leader -> tell(leader, "release"));
            held = Duration.ofNanos(System.nanoTime() - heldFrom);
        }
        Shards.each(shards(), this::compare);
    }

    int shards() {
        return sources.size();
    }

    String id() {
        return id;
    }

    Instant began() {
        return began;
    }

    /** How long credits between shards were kept waiting. */
    Duration held() {
        return held;
    }

    Slot source(int shard) {
        return sources.get(shard);
    }

    Pinned pin(int shard) {
        return pins.get(shard);
    }

    ConsoleClient connect(int shard) throws IOException {
        return consoles.connect(sources.get(shard), PATIENCE);
    }

    /** Puts a question to a shard's checkpoint, together with what all the others recollect of it. */
    byte[] confront(int shard, String command) throws IOException {
        Stream<String> recollections = pins.stream()
                .map(pin -> HexFormat.of().formatHex(pin.getRecollections(shard).toByteArray()));
        return ask(
                sources.get(shard),
                Stream.concat(Stream.of(command, id), recollections).toArray(String[]::new));
    }

    @Override
    public void close() {
        keeper.shutdownNow();
        Consoles.each(sources, source -> tell(source, "drop"));
    }

    /** A leader's own word is not enough: it may have been deposed without knowing. */
    String confirmedIndex(Slot leader) throws IOException {
        try {
            return new String(ask(leader, "confirmed-index", id), UTF_8);
        } catch (NodeFailure failure) {
            if (!String.valueOf(failure.getMessage()).endsWith("no command confirmed-index")) {
                throw failure;
            }
            // Release 0.4.0. A move of no slots changes nothing, but it goes through the log.
            ask(leader, "give", "");
            return consoles.ask(leader, PATIENCE, "status").path("commit").asText();
        }
    }

    private Comparison compare(int shard) throws IOException {
        Comparison comparison = Comparison.parseFrom(confront(shard, "compare"));
        if (comparison.getWitnessesCount() > 0) {
            throw new IOException("store group %s lacks writes that groups %s have heard of"
                    .formatted(shard, comparison.getWitnessesList()));
        }
        return comparison;
    }

    private byte[] ask(Slot node, String... words) throws NodeFailure {
        try (ConsoleClient console = consoles.connect(node, PATIENCE)) {
            return console.ask(words);
        } catch (IOException e) {
            throw new NodeFailure(node, e);
        }
    }

    /** For what happens by itself, only later, if the node does not hear. */
    private boolean tell(Slot node, String command) {
        try (ConsoleClient console = consoles.connect(node, BRIEF)) {
            console.ask(command, id);
            return true;
        } catch (IOException unheard) {
            return false;
        }
    }
}
