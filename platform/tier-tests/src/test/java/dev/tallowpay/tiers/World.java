package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.CreditWait;
import dev.tallowpay.domain.EventWaits;
import dev.tallowpay.domain.FeedReaders;
import dev.tallowpay.domain.Operation;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Requests;
import dev.tallowpay.domain.Response;
import dev.tallowpay.files.Folders;
import dev.tallowpay.ledger.LedgerRole;
import dev.tallowpay.ledger.Restores;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.pricing.PricingRole;
import dev.tallowpay.pricing.PricingSettings;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Role;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.Trace;
import dev.tallowpay.rpc.sim.VirtualTime;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Move;
import dev.tallowpay.store.api.v4.ObjectRef;
import dev.tallowpay.store.history.SectionSource;
import dev.tallowpay.store.requests.TickRequest;
import dev.tallowpay.store.state.LaggingHistory;
import dev.tallowpay.store.state.PromptHistory;
import dev.tallowpay.store.state.StateMachine;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Pricing nodes, ledgers and shards in one thread. The same seed gives the same run. */
final class World implements AutoCloseable {
    static final long OPENING_CREDIT = 10_000;
    static final Duration BUDGET = Duration.ofSeconds(2);

    static final PricingSettings PRICING = PricingSettings.forHeap(128 << 20, new byte[32]);

    record Member(Host host, Role role) {}

    final VirtualTime time = new VirtualTime(Duration.ofSeconds(-3).toNanos());
    final Random random;
    final Network network;
    final Placement placement;
    final List<Member> pricing = new ArrayList<>();
    final FakeNode edge;
    final List<Member> ledgers = new ArrayList<>();
    final List<Shard> shards = new ArrayList<>();

    final EventWaits waits;
    final FeedReaders feed;

    /** Runs when a shard has served a call, before the reply leaves. */
    Shard.Observer onServed = (_, _) -> {};

    /** Runs when a pricing node has answered another, before the reply leaves. */
    Runnable onLent = () -> {};

    /** Of those that start from now on. */
    long ledgerHeapBytes = 512 << 20;

    /** The most bytes of settlement's calls that have awaited their replies at one time. */
    long mostSettlingBytes;

    private long settlingBytes;

    private final Path folder = Files.createTempDirectory("tallowpay-tiers");
    private final Host gateway = new Host(time);
    private final List<Consumer<Roster>> rosterListeners = new ArrayList<>();
    private final Map<Enum<?>, Integer> served = new HashMap<>();
    private final CreditWait credits;
    private final Map<Host, Integer> pricingOfGateways = new HashMap<>();
    final Map<ObjectRef, byte[]> archive = new ConcurrentHashMap<>();
    private final List<Restores.Restore> restores = new ArrayList<>();
    private final boolean sealsLag;
    private Roster roster;
    private int attempts;
    private int histories;

    World(long seed, int pricingNodes, int ledgerNodes, int shardCount) throws IOException {
        this(seed, pricingNodes, ledgerNodes, shardCount, PRICING);
    }

    World(long seed, int pricingNodes, int ledgerNodes, int shardCount, PricingSettings settings) throws IOException {
        this(seed, pricingNodes, ledgerNodes, shardCount, settings, false);
    }

    World(long seed, int pricingNodes, int ledgerNodes, int shardCount, PricingSettings settings, boolean sealsLag)
            throws IOException {
        this.sealsLag = sealsLag;
        random = new Random(seed);
        network = new Network(random);
        placement = new Placement(shardCount);
        roster = new Roster(Stream.of(
                        slots(Tier.PRICING, pricingNodes),
                        slots(Tier.LEDGER, ledgerNodes),
                        slots(Tier.STORE, shardCount * 3))
                .flatMap(List::stream)
                .toList());
        for (int i = 0; i < shardCount; i++) {
            startShard();
        }
        for (int i = 0; i < ledgerNodes; i++) {
            ledgers.add(startLedger(i));
        }
        for (int i = 0; i < pricingNodes; i++) {
            pricing.add(startPricing(i, settings));
        }
        edge = new FakeNode(this, slots(Tier.GATEWAY, 1).getFirst(), gateway, new PrometheusRegistry());
        credits = new CreditWait(edge);
        waits = new EventWaits(edge);
        feed = new FeedReaders(edge);
    }

    /** It holds no slots, and the map never says that it does. */
    void addShard() throws IOException {
        startShard();
        listShards(shards.size());
    }

    /** The map has only the first so many from now on. */
    void listShards(int count) {
        roster = new Roster(
                Stream.of(roster.tier(Tier.PRICING), roster.tier(Tier.LEDGER), slots(Tier.STORE, count * 3))
                        .flatMap(List::stream)
                        .toList(),
                roster.slots());
        rosterListeners.forEach(listener -> listener.accept(roster));
    }

    /** As a backup's cut does: brings all shards to one time, copies them, and ends that millisecond. */
    Cut cut(Path into) throws IOException {
        long timeMs = shards.stream().mapToLong(Shard::timeMs).max().orElseThrow();
        List<Shard.Rollback> copies = new ArrayList<>();
        for (Shard shard : shards) {
            copies.add(shard.copyTo(into.resolve("cut-" + timeMs + "-" + copies.size())));
            shard.serve(TickRequest.noEarlierThan(timeMs + 1).build().toByteArray());
        }
        return new Cut(copies, timeMs, List.copyOf(restores));
    }

    record Cut(List<Shard.Rollback> copies, long timeMs, List<Restores.Restore> restores) {}

    void restore(Cut cut) throws IOException {
        for (Shard.Rollback copy : cut.copies()) {
            copy.run();
        }
        restores.clear();
        restores.addAll(cut.restores());
        restores.add(new Restores.Restore(++histories, cut.timeMs()));
        shards.forEach(Shard::elect);
        IntStream.range(0, ledgers.size()).forEach(this::restartLedger);
        IntStream.range(0, pricing.size()).forEach(index -> restartPricing(index, PRICING));
    }

    /** Moves all slots of the last shard in the map to the first, and takes it out of the map. */
    void removeShard(int last) {
        Shard removed = shards.get(last);
        for (int seconds = 0; !removed.placement().slotsOf(last).isEmpty(); seconds++) {
            assertThat(seconds).as("seconds until it is drained").isLessThan(60);
            removed.give(Move.newBuilder()
                    .setSlots(removed.placement().slotsOf(last).toBytes())
                    .build());
            time.pass(Duration.ofSeconds(1));
        }
        listShards(last);
    }

    /** Begins to move the subject's slot, unless its shard is busy with another move . */
    void move(String subject, int target) {
        shards.get(holderOf(subject))
                .give(Move.newBuilder()
                        .setTarget(target)
                        .setSlots(Slots.of(IntStream.of(Placement.slotOf(subject)))
                                .toBytes())
                        .build());
    }

    int holderOf(String subject) {
        return shards.stream()
                .map(Shard::placement)
                .reduce(Placement::merge)
                .orElseThrow()
                .shardOf(subject);
    }

    /** What the shards' wall clocks say. */
    long nowMs() {
        return Shard.START_MS + time.elapsedMillis();
    }

    /** Another gateway, all of whose calls go to one pricing node. */
    FakeNode addGateway(int pricingNode) {
        var node = new FakeNode(this, slots(Tier.GATEWAY, 1).getFirst(), new Host(time), new PrometheusRegistry());
        pricingOfGateways.put(node.loop(), pricingNode);
        return node;
    }

    Roster roster() {
        return roster;
    }

    void onRoster(Consumer<Roster> listener) {
        rosterListeners.add(listener);
    }

    void restartPricing(int index, PricingSettings settings) {
        pricing.get(index).host().kill();
        pricing.set(index, startPricing(index, settings));
    }

    void restartLedger(int index) {
        ledgers.get(index).host().kill();
        ledgers.set(index, startLedger(index));
    }

    void freezeBriefly(Host host, int mostMillis) {
        host.freeze();
        time.after(Duration.ofMillis(random.nextInt(mostMillis)), host::thaw);
    }

    Host shardOf(String subject) {
        return shards.get(placement.shardOf(subject)).host;
    }

    /** The first subject of the form prefix0, prefix1, ... that lives on the shard. */
    String subjectOn(int shard, String prefix) {
        return Stream.iterate(0, n -> n + 1)
                .map(n -> prefix + n)
                .filter(subject -> placement.shardOf(subject) == shard)
                .findFirst()
                .orElseThrow();
    }

    /** Of a kind of query or of command. */
    int served(Enum<?> kind) {
        return served.getOrDefault(kind, 0);
    }

    /** Does what a gateway does, and returns the attempt's request id. */
    String send(int pricingNode, Request.Builder request, Duration budget, Consumer<Reply> done) {
        if (Requests.fault(request) != null) {
            throw new IllegalArgumentException(Requests.fault(request));
        }
        String requestId = "r" + ++attempts;
        byte[] body = request.clone()
                .setRequestId(requestId)
                .setFingerprint(Requests.fingerprint(request))
                .build()
                .toByteArray();
        CallContext context = CallContext.of(
                Operation.of(request.getOperationCase()).flow(), Deadline.after(budget, time), Trace.NONE);
        network.call(
                gateway,
                pricing.get(pricingNode).host(),
                new Call(context, placement.shardOf(request.getCaller()), body),
                done);
        return requestId;
    }

    /** Goes on as a gateway does with a top-up, whose answer waits for its credit. */
    String sendAndAwaitCredit(int pricingNode, Request.Builder request, Duration budget, Consumer<Reply> done) {
        CallContext attempt = CallContext.of(Flow.PAYMENT, Deadline.after(budget, time), Trace.NONE);
        return send(pricingNode, request, budget, reply -> {
            if (reply instanceof Reply.Answer answer && CreditWait.isNeededBy(answer)) {
                credits.await(answer, attempt, done);
            } else {
                done.accept(reply);
            }
        });
    }

    Reply attemptAndAwaitCredit(Request.Builder request) {
        List<Reply> replies = new ArrayList<>();
        sendAndAwaitCredit(0, request, BUDGET, replies::add);
        time.runUntil(() -> !replies.isEmpty());
        return replies.getFirst();
    }

    Reply attempt(int pricingNode, Request.Builder request) {
        List<Reply> replies = new ArrayList<>();
        send(pricingNode, request, BUDGET, replies::add);
        time.runUntil(() -> !replies.isEmpty());
        return replies.getFirst();
    }

    /** An attempt that must be answered. */
    Response ask(Request.Builder request) {
        return answer(attempt(0, request));
    }

    static Response answer(Reply reply) {
        if (reply instanceof Reply.Answer answer) {
            return answer.as(Response.parser());
        }
        throw new AssertionError("no answer: " + reply);
    }

    long balance(String subject) {
        return ask(Calls.account(subject)).getAccount().getBalance();
    }

    void route(Host from, Tier tier, Call call, Consumer<Reply> done) {
        if (tier == Tier.STORE) {
            int bytes = call.context().flow() == Flow.SETTLEMENT ? call.body().length : 0;
            settlingBytes += bytes;
            mostSettlingBytes = Math.max(mostSettlingBytes, settlingBytes);
            network.call(from, shards.get(call.shard()).host, call, reply -> {
                settlingBytes -= bytes;
                done.accept(reply);
            });
            return;
        }
        if (tier == Tier.PRICING) {
            int node = pricingOfGateways.getOrDefault(from, call.shard() % pricing.size());
            boolean detours = from.equals(gateway)
                    && call.context().flow() == Flow.SETTLEMENT
                    && !pricing.get(node).host().running();
            network.call(
                    from,
                    pricing.get(detours ? (node + 1) % pricing.size() : node).host(),
                    call,
                    done);
            return;
        }
        List<Member> running =
                ledgers.stream().filter(ledger -> ledger.host().running()).toList();
        List<Member> choices = running.isEmpty() ? ledgers : running;
        network.call(from, choices.get(random.nextInt(choices.size())).host(), call, done);
    }

    @Override
    public void close() throws IOException {
        shards.forEach(Shard::close);
        Folders.delete(folder);
    }

    private void startShard() throws IOException {
        int number = shards.size();
        Path own = folder.resolve("shard-" + number);
        SectionSource archived = (object, offset, bytes, _) -> Arrays.copyOfRange(
                Optional.ofNullable(archive.get(object)).orElseThrow(IOException::new),
                (int) offset,
                (int) offset + bytes);
        StateMachine state = sealsLag
                ? LaggingHistory.openState(own, number, placement.shards(), archived, random.nextLong())
                : PromptHistory.openState(own, number, placement.shards(), archived);
        shards.add(new Shard(time, state, archive, (call, request) -> {
            served.merge(
                    request.hasQuery()
                            ? request.getQuery().getKindCase()
                            : request.getCommand().getKindCase(),
                    1,
                    Integer::sum);
            onServed.accept(call, request);
        }));
    }

    private Member startPricing(int index, PricingSettings settings) {
        FakeNode node = node(Tier.PRICING, index);
        return new Member(node.loop(), PricingRole.start(node, settings));
    }

    private Member startLedger(int index) {
        FakeNode node = node(Tier.LEDGER, index);
        return new Member(
                node.loop(),
                LedgerRole.start(node, OPENING_CREDIT, new Restores(List.copyOf(restores)), ledgerHeapBytes));
    }

    private FakeNode node(Tier tier, int index) {
        return new FakeNode(this, roster.tier(tier).get(index), new Host(time), new PrometheusRegistry());
    }

    private static List<Peer> slots(Tier tier, int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> new Peer(tier, i, InetSocketAddress.createUnresolved("simulated", 1)))
                .toList();
    }
}
