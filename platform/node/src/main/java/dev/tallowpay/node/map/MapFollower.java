package dev.tallowpay.node.map;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.RpcNode;
import dev.tallowpay.rpc.SlotTable;
import dev.tallowpay.store.api.Placement;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/** Keeps a node on the newest map that it hears of: from its folder at the start, and then from peers and commands. */
public final class MapFollower {
    private static final Logger LOG = System.getLogger(MapFollower.class.getName());
    private static final Duration RETRY = Duration.ofSeconds(1);

    /** A node that has lost its place serves this much longer, while its callers hear of that and open other links. */
    private static final Duration NOTICE = Duration.ofSeconds(2);

    private final MapFolder folder;
    private final HostNames names = new HostNames(InetAddress::getByName, RETRY);
    private final MapView view;
    private final ClusterMap first;
    private final Roster firstRoster;
    private final Peer self;
    private final String address;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("map").daemon().factory());

    /** What the store has said of its slots, which the map may lack. It belongs to that thread. */
    private Placement moved = new Placement(1);

    private volatile int versionInUse;
    private volatile boolean regular;
    private volatile byte[] newest;
    private volatile Runnable onReturn = () -> {};

    public MapFollower(MapFolder folder, Posting own) throws IOException {
        this.folder = folder;
        view = new MapView(own, names);
        first = folder.read()
                .orElseThrow(() -> new NoSuchFileException(folder.dir().toString()));
        firstRoster = view.rosterOf(first)
                .orElseThrow(() -> new IOException("the cluster's map has no " + own.name() + " here any more"));
        self = view.self();
        address = own.address();
        versionInUse = first.version();
        regular = isRegularIn(first);
        newest = MapText.format(first).getBytes(UTF_8);
    }

    public Peer self() {
        return self;
    }

    /** As the map spells it. */
    public String address() {
        return address;
    }

    public Roster firstRoster() {
        return firstRoster;
    }

    /** Whether it started in a running cluster that is yet to call it. */
    public boolean isNewcomer() {
        return isArrivalIn(first);
    }

    private boolean isArrivalIn(ClusterMap map) {
        return map.arrivals().stream().anyMatch(view::isOwn);
    }

    /** Whether the map in use has this node in service, and not as a spare. */
    public boolean isRegular() {
        return regular;
    }

    private boolean isRegularIn(ClusterMap map) {
        return map.inForce().stream().anyMatch(node -> view.isOwn(node) && !node.spare());
    }

    /** The addresses in the map that this node cannot dial, for their names do not resolve here. */
    public List<String> unresolved() {
        return names.missing();
    }

    public int versionInUse() {
        return versionInUse;
    }

    /**
     * The listener runs on the loop when a map has this node as an arrival, and the node has missed one that may have
     * lacked it. It runs before {@link #versionInUse} names that map.
     */
    public void onReturn(Runnable listener) {
        onReturn = listener;
    }

    /**
     * Runs the exit, on a thread that may block: with 0 once the map has no place for this process, and with 1 if it
     * meets the other side of a split.
     */
    public void follow(RpcNode rpc, IntConsumer exit) {
        Runnable dismissal = () -> exit.accept(0);
        long stamp = first.stamp();
        byte[] text = newest;
        rpc.loop().execute(() -> {
            rpc.maps().judgeBy((next, held) -> judge(next, lineage(held), exit));
            rpc.maps().onNewer(next -> {
                newest = next;
                thread.execute(() -> adopt(next, rpc, dismissal));
            });
            names.onFound(() -> thread.execute(() -> adopt(newest, rpc, dismissal)));
            rpc.maps().offer(stamp, text);
        });
    }

    /** The console's command. With no more words it asks for the map. Otherwise they are the lines of one that has been decided. */
    public CompletableFuture<byte[]> answer(RpcNode rpc, List<String> lines) {
        if (lines.isEmpty()) {
            return CompletableFuture.completedFuture(rpc.maps().text());
        }
        return CompletableFuture.supplyAsync(() -> Offer.of(String.join("\n", lines)), thread)
                .thenApplyAsync(
                        offer -> {
                            rpc.maps().offer(offer.stamp, offer.text.getBytes(UTF_8));
                            return rpc.maps().text();
                        },
                        rpc.loop());
    }

    /** Puts these moves into this node's rosters from now on, though not into the map. */
    public void learn(Placement news, RpcNode rpc) {
        thread.execute(() -> {
            moved = moved.merge(news);
            rosterOf(parse(newest)).ifPresent(roster -> rpc.loop().execute(() -> rpc.follow(roster)));
        });
    }

    /** The console's command for a {@link Motion}. */
    public CompletableFuture<byte[]> vote(List<String> words) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        // The folder may have gone back to an old copy, and forgotten its votes for what this node has
                        // seen decided.
                        folder.offer(parse(newest));
                        return new BallotBox(folder)
                                .cast(Motion.parse(words))
                                .format()
                                .getBytes(UTF_8);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                Thread.ofPlatform().name("vote").daemon()::start);
    }

    /** Both sides of a split may have confirmed writes, and a node that calls both would answer from either. */
    private boolean judge(byte[] text, Lineage held, IntConsumer exit) {
        Lineage offered = lineage(text);
        if (offered.isSplitFrom(held)) {
            LOG.log(
                    Level.ERROR,
                    "stopping: the cluster has split, for hosts that a command was told to go on without have changed"
                            + " the map too. 'status' says how to go on");
            thread.execute(() -> noteRival(text));
            after(NOTICE, () -> exit.accept(1));
        } else if (offered.version() >= held.version() && !offered.follows(held)) {
            LOG.log(
                    Level.WARNING,
                    "another node has a map {0} that was edited while it was stopped; see status",
                    offered.version());
        }
        return offered.follows(held);
    }

    private void noteRival(byte[] text) {
        try {
            folder.noteRival(new String(text, UTF_8));
        } catch (IOException e) {
            LOG.log(Level.WARNING, "cannot keep the other side''s map: {0}", e);
        }
    }

    private static Lineage lineage(byte[] text) {
        return MapText.lineage(new String(text, UTF_8));
    }

    private record Offer(long stamp, String text) {
        static Offer of(String text) {
            ClusterMap map = MapText.parse(text);
            return new Offer(map.stamp(), MapText.format(map));
        }
    }

    private void adopt(byte[] text, RpcNode rpc, Runnable dismissal) {
        if (!Arrays.equals(text, newest)) {
            return;
        }
        ClusterMap map = parse(text);
        rosterOf(map)
                .ifPresentOrElse(
                        roster -> rpc.loop().execute(() -> {
                            rpc.follow(roster);
                            regular = isRegularIn(map);
                            if (map.version() > versionInUse + 1 && isArrivalIn(map)) {
                                onReturn.run();
                            }
                            versionInUse = map.version();
                            LOG.log(Level.INFO, "using map " + map.version());
                        }),
                        () -> after(NOTICE, () -> leaveUnlessListedAgain(dismissal)));
        try {
            folder.offer(map);
        } catch (IOException e) {
            LOG.log(
                    Level.WARNING,
                    "cannot keep map {0}, which will be fetched again after a restart: {1}",
                    map.version(),
                    e);
        }
    }

    private Optional<Roster> rosterOf(ClusterMap map) {
        Placement listed = Placement.of(map.slots());
        Placement known = listed.merge(moved);
        return view.rosterOf(
                known.equals(listed) ? map : map.with(new SlotTable(map.slots().foundingShards(), known.toBytes())));
    }

    private static ClusterMap parse(byte[] text) {
        return MapText.parse(new String(text, UTF_8));
    }

    private void leaveUnlessListedAgain(Runnable dismissal) {
        if (!view.hasPlaceIn(parse(newest))) {
            LOG.log(Level.INFO, "the cluster's map has no place for this node any more");
            dismissal.run();
        }
    }

    private void after(Duration delay, Runnable task) {
        var _ = thread.schedule(task, delay.toMillis(), TimeUnit.MILLISECONDS);
    }
}
