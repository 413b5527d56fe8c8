package dev.tallowpay.harness.check;

import dev.tallowpay.harness.history.Attempt;
import dev.tallowpay.harness.history.Catalog;
import dev.tallowpay.harness.history.Delay;
import dev.tallowpay.harness.history.DrillLog;
import dev.tallowpay.harness.history.DrillLog.ClientLink;
import dev.tallowpay.harness.history.FeedPage;
import dev.tallowpay.harness.history.FeedPage.Event;
import dev.tallowpay.harness.history.FinalState;
import dev.tallowpay.harness.history.Hardware;
import dev.tallowpay.harness.history.HistoryWriter;
import dev.tallowpay.harness.history.Json;
import dev.tallowpay.harness.history.KeyState;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.LoadLog;
import dev.tallowpay.harness.history.LoadLog.Lag;
import dev.tallowpay.harness.history.LoadLog.StreamInfo;
import dev.tallowpay.harness.history.Names;
import dev.tallowpay.harness.history.NodeSeal;
import dev.tallowpay.harness.history.Part;
import dev.tallowpay.harness.history.Request;
import dev.tallowpay.harness.history.Said;
import dev.tallowpay.harness.history.Sale;
import dev.tallowpay.harness.history.ShopFeedPage;
import dev.tallowpay.harness.history.Threshold;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One part of a made-up record. Left alone, its final read agrees with the events planted in it. */
final class Planted {
    static final long START_NANOS = 1_800_000_000_000_000_000L;
    static final long OPENING_CREDIT = 1_000_000_000;
    static final int ANN = Names.shopper(1);
    static final int SHOP = Names.merchant(0);
    static final int OPERATOR = Names.operator(0);
    static final int FOREIGN_STREAM = 1;

    /** Of one unit of the shop's first product, which is what a basket of one line holds. */
    static final long PRICE = Catalog.firstPrice(0, 0);

    final Part part;
    final List<DrillLog.Fault> faults = new ArrayList<>();
    final List<Threshold> thresholds = new ArrayList<>();
    final List<String> voidCauses = new ArrayList<>();
    String policy = "coordinated";
    int parts = 1;
    Sale sale = Sale.NONE;
    boolean offers;
    final ShopFeedPage.Builder shopFeed = ShopFeedPage.newBuilder();
    int storeGroups = 1;
    double durationS;
    Lag lag = new Lag(1, 2);
    String auditFailure = "";

    @Nullable
    String shortage;

    Map<String, Integer> size = Map.of();
    List<String> ownNodes = List.of();

    private final List<Request.Builder> requests = new ArrayList<>();
    private final List<Delay> delays = new ArrayList<>();
    private final List<KeyState> keyStates = new ArrayList<>();
    private final Map<Integer, FeedPage.Builder> feeds = new HashMap<>();
    private final Map<Integer, FinalState.Builder> finalStates = new HashMap<>();

    Planted(Path run, int index) {
        part = new Part(run, index);
    }

    static Attempt.Builder answer(int status, Said outcome) {
        return Attempt.newBuilder()
                .setStatus(status)
                .setOutcome(outcome)
                .setTookUs(2_000)
                .setBudgetMs(2_000);
    }

    static Attempt.Builder applied(int status, long amount) {
        return answer(status, Said.APPLIED).setAmount(amount);
    }

    static Attempt.Builder charged(long order) {
        return applied(201, PRICE).setOrder(order);
    }

    static Attempt.Builder read(long amount) {
        return answer(200, Said.NOTHING).setAmount(amount);
    }

    static Attempt.Builder refused() {
        return answer(503, Said.REFUSED).setHintMs(1_000);
    }

    static Attempt.Builder silence() {
        return answer(0, Said.NOTHING).setTookUs(2_250_000);
    }

    /** Attempts are numbered in order, and a definite answer names its own attempt unless told otherwise. */
    Request.Builder request(Kind kind, double atS, long amount, Attempt.Builder... attempts) {
        Request.Builder request = Request.newBuilder()
                .setId(Names.firstRequestId(part.index(), 0) + requests.size())
                .setKind(kind.ordinal())
                .setCounted(true)
                .setShopper(kind == Kind.PRICE_CHANGE ? SHOP : ANN)
                .setCounterpart(kind == Kind.TOP_UP ? OPERATOR : SHOP)
                .setPlannedUs(RunRecord.micros(atS))
                .setLines(1)
                .setPatienceMs(30_000)
                .setAmount(amount);
        for (Attempt.Builder attempt : attempts) {
            attempt.setNumber(request.getAttemptsCount() + 1);
            if (attempt.getDecidedBy() == 0 && Story.definite(attempt.build())) {
                attempt.setDecidedBy(attempt.getNumber());
            }
            request.addAttempts(attempt);
        }
        requests.add(request);
        return request;
    }

    Request.Builder checkout(double atS, Attempt.Builder... attempts) {
        return request(Kind.CHECKOUT, atS, PRICE, attempts);
    }

    /** Both sides of a movement between Ann and another party. */
    void moved(Kind kind, long amount, long order) {
        int other = kind == Kind.TOP_UP ? OPERATOR : SHOP;
        long toAnn = kind == Kind.CHECKOUT ? -amount : amount;
        event(ANN, other, kind, toAnn, order);
        event(other, ANN, kind, -toAnn, order);
    }

    Event.Builder event(int owner, int counterparty, Kind kind, long change, long order) {
        FeedPage.Builder feed =
                feeds.computeIfAbsent(owner, _ -> FeedPage.newBuilder().setOwner(owner));
        finalState(owner).setBalance(finalState(owner).getBalance() + change);
        long sequence = feed.getEventsCount() + 1L;
        return feed.addEventsBuilder()
                .setSequence(sequence)
                .setKind(kind.ordinal())
                .setCounterparty(counterparty)
                .setChange(change)
                .setOrder(order);
    }

    FinalState.Builder finalState(int owner) {
        return finalStates.computeIfAbsent(
                owner,
                _ -> FinalState.newBuilder().setOwner(owner).setBalance(Names.isShopper(owner) ? OPENING_CREDIT : 0));
    }

    void closed(Request.Builder request, double askedS, double answeredS, Said state, int decidedBy) {
        keyStates.add(KeyState.newBuilder()
                .setId(request.getId())
                .setShopper(request.getShopper())
                .setClosing(true)
                .setAskedUs(RunRecord.micros(askedS))
                .setAnsweredUs(RunRecord.micros(answeredS))
                .setState(state)
                .setDecidedBy(decidedBy)
                .build());
    }

    void fault(String id, double startS, double endS) {
        faults.add(new DrillLog.Fault(
                id, "freeze", List.of("ledger-0"), startS, endS, List.of(), null, 1, ClientLink.SOUND));
    }

    void groupFault(int group, double startS, double endS) {
        faults.add(new DrillLog.Fault(
                "group", "freeze", List.of("store-0"), startS, endS, List.of(), List.of(group), 1, ClientLink.SOUND));
    }

    /** Puts a fault of the first gateway in place of the first fault. */
    void gatewayFault(String kind, double silentShare, ClientLink clientLink) {
        DrillLog.Fault old = faults.getFirst();
        faults.set(
                0,
                new DrillLog.Fault(
                        old.id(),
                        kind,
                        List.of("gateway-0"),
                        old.startS(),
                        old.endS(),
                        List.of(0),
                        null,
                        silentShare,
                        clientLink));
    }

    void delay(Delay.Cause cause, double fromS, double toS) {
        delay(cause, 0, fromS, toS);
    }

    void delay(Delay.Cause cause, int port, double fromS, double toS) {
        delays.add(Delay.newBuilder()
                .setPort(port)
                .setCause(cause)
                .setFromUs(RunRecord.micros(fromS))
                .setToUs(RunRecord.micros(toS))
                .build());
    }

    void write() throws IOException {
        HistoryWriter history = new HistoryWriter(part, 0);
        try (history) {
            requests.forEach(request -> history.add(request.build()));
            keyStates.forEach(history::add);
            delays.forEach(history::add);
            feeds.values().forEach(feed -> history.add(feed.build()));
            if (offers) {
                history.add(shopFeed.build());
            }
            finalStates.values().forEach(state -> history.add(state.build()));
        }
        List<StreamInfo> streams =
                List.of(new StreamInfo("main", "ours", true), new StreamInfo("rude", "foreign", false));
        Json.write(
                part.loadLog(),
                new LoadLog(
                        parts,
                        1,
                        START_NANOS,
                        START_NANOS,
                        durationS,
                        durationS,
                        10,
                        new Catalog(1, 4, sale, offers),
                        OPENING_CREDIT,
                        streams,
                        history.entries(),
                        1,
                        0,
                        0,
                        lag,
                        auditFailure,
                        shortage));
        Files.createDirectories(part.nodes());
        NodeSeal.write(part, ownNodes);
        Json.write(
                part.drillLog(),
                new DrillLog(
                        "planted",
                        policy,
                        size,
                        storeGroups,
                        "",
                        faults,
                        thresholds,
                        List.of(),
                        voidCauses,
                        false,
                        List.of(),
                        Map.of(),
                        new Hardware(8, "Test CPU")));
    }

    Report check() throws IOException {
        write();
        return Checker.check(List.of(part.run()));
    }

    static List<String> broken(Report report) {
        return report.findings().stream()
                .filter(finding -> finding.status() == Status.BROKEN)
                .map(Finding::name)
                .toList();
    }

    static String evidence(Report report) {
        return String.join(
                "\n",
                report.findings().stream()
                        .flatMap(finding -> finding.evidence().stream())
                        .toList());
    }
}
