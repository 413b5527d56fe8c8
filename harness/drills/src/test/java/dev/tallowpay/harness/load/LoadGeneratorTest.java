package dev.tallowpay.harness.load;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.harness.history.Attempt;
import dev.tallowpay.harness.history.HistoryReader;
import dev.tallowpay.harness.history.HistoryWriter.Section;
import dev.tallowpay.harness.history.Json;
import dev.tallowpay.harness.history.LoadLog;
import dev.tallowpay.harness.history.Part;
import dev.tallowpay.harness.history.Request;
import dev.tallowpay.harness.load.LoadGenerator.Settings;
import dev.tallowpay.harness.load.MockGateway.Reply;
import dev.tallowpay.harness.load.MockGateway.Seen;
import dev.tallowpay.policies.record.HarnessClock;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LoadGeneratorTest {
    private static final Duration DURATION = Duration.ofMillis(500);

    /** Its attempts outlast a stall of the machine, so only a silent script leaves one unanswered. */
    private static final Population OURS = new Population(
            "ours", 1_000, Patience.of(Duration.ofSeconds(30)), Duration.ofSeconds(10), new Client.Ours(), Link.IDEAL);

    private static final Reply DECLINED = new Reply(402, Map.of("outcome", "not_applied"), "{}");
    private static final Reply BOOKED = new Reply(
            503, Map.of("outcome", "refused", "retry-after", "1", "retry-after-ms", "300", "retry-ticket", "t1"), "{}");

    @TempDir
    Path folder;

    /** Returns the requests that were planned within the workload's duration. */
    private List<Request> run(Stream stream, URI... gateways) throws IOException, InterruptedException {
        return run(stream, DURATION, gateways);
    }

    private List<Request> run(Stream stream, Duration duration, URI... gateways)
            throws IOException, InterruptedException {
        Part part = new Part(Files.createTempDirectory(folder, "run"), 0);
        Workload workload = new Workload(7, duration, new Market(3, 100, 0, 0, 0), List.of(stream));
        Settings settings = new Settings(part, 1, HarnessClock.anchor(0), null, _ -> {});
        try (LoadGenerator generator =
                LoadGenerator.open(new Target(List.of(gateways), new byte[32], 0, null, false), workload, settings)) {
            generator.run(Instant.now(), () -> false);
            generator.audit();
        }
        long endUs = Json.read(part.loadLog(), LoadLog.class).startUs() + duration.toNanos() / 1_000 - 1;
        List<Request> requests = new ArrayList<>();
        for (Path file : HistoryReader.files(part, Section.REQUESTS)) {
            HistoryReader.read(file, entry -> requests.add(entry.getRequest()));
        }
        requests.removeIf(request -> request.getPlannedUs() >= endUs);
        assertThat(requests).isNotEmpty();
        return requests;
    }

    private static Stream checkouts(Population population) {
        return Stream.steady("checkouts", population, 200, Mix.CHECKOUT);
    }

    private static Collection<List<Seen>> byKey(MockGateway gateway) {
        return gateway.checkouts().stream()
                .collect(groupingBy(seen -> seen.headers().get("idempotency-key")))
                .values();
    }

    @Test
    void ourClientKeepsItsAppointmentWhileTheOrganicLoadGoesOn() throws Exception {
        try (MockGateway gateway =
                new MockGateway(seen -> seen.headers().contains("retry-ticket") ? DECLINED : BOOKED)) {
            List<Request> requests = run(checkouts(OURS), gateway.url());

            assertThat(requests)
                    .allSatisfy(request -> assertThat(request.getAttemptsList())
                            .map(Attempt::getStatus)
                            .containsExactly(503, 402));
            assertThat(byKey(gateway)).hasSizeGreaterThan(requests.size());
            assertThat(byKey(gateway))
                    .filteredOn(sends -> sends.size() > 1)
                    .isNotEmpty()
                    .allSatisfy(sends -> {
                        assertThat(sends)
                                .map(seen -> seen.headers().get("attempt"))
                                .containsExactly("1", "2");
                        assertThat(sends.getLast().body())
                                .isEqualTo(sends.getFirst().body());
                        assertThat(sends.getLast().at() - sends.getFirst().at()).isGreaterThanOrEqualTo(300_000_000);
                    });
        }
    }

    @Test
    void aShareOfTheClocksIsWrongUntilAnAnswerHasToldTheTime() throws Exception {
        Link wrong = new Link(Duration.ZERO, 0, Duration.ofDays(1_000), 0.2, false, false);
        Population some = new Population("some", 1_000, OURS.patience(), OURS.deadline(), new Client.Ours(), wrong);
        try (MockGateway gateway = new MockGateway(seen -> {
            Map<String, String> headers = new HashMap<>(BOOKED.headers());
            headers.put("now-ms", Long.toString(System.currentTimeMillis()));
            return seen.headers().contains("retry-ticket") ? DECLINED : new Reply(503, headers, "{}");
        })) {
            run(checkouts(some), Duration.ofSeconds(2), gateway.url());

            long now = System.currentTimeMillis();
            Predicate<Seen> misdated =
                    seen -> Math.abs(Long.parseLong(seen.headers().get("began-ms")) - now) > 120_000;
            assertThat(byKey(gateway).stream()
                            .map(List::getFirst)
                            .mapToInt(first -> misdated.test(first) ? 1 : 0)
                            .average()
                            .orElseThrow())
                    .isBetween(0.05, 0.35);
            assertThat(gateway.checkouts())
                    .filteredOn(seen -> seen.headers().contains("retry-ticket"))
                    .isNotEmpty()
                    .noneMatch(misdated);
        }
    }

    @Test
    void aCallerWhoWaitsLongComesBackAsItLeft() throws Exception {
        Reply muchLater = new Reply(
                503,
                Map.of("outcome", "unknown", "retry-after", "2", "retry-after-ms", "1100", "retry-ticket", "t1"),
                "{}");
        try (MockGateway gateway =
                new MockGateway(seen -> seen.headers().contains("retry-ticket") ? DECLINED : muchLater)) {
            assertThat(run(checkouts(OURS), gateway.url())).allSatisfy(request -> {
                assertThat(request.getAttemptsList()).map(Attempt::getStatus).containsExactly(503, 402);
                assertThat(request.getAttemptsList()).map(Attempt::getNumber).containsExactly(1, 2);
                assertThat(request.getAttempts(1).getPlannedUs()).isGreaterThanOrEqualTo(1_100_000);
            });
            assertThat(byKey(gateway).stream()
                            .map(sends ->
                                    sends.stream().map(Seen::body).distinct().count()))
                    .containsOnly(1L);
        }
    }

    @Test
    void aForeignClientFollowsItsScheduleUnmarkedOnNewConnections() throws Exception {
        Duration wait = Duration.ofMillis(50);
        Client rude = new Client.Foreign(List.of(wait, wait), 0, false, false, false, false, true, 0, 0, false);
        Population foreign = new Population("foreign", 100, OURS.patience(), OURS.deadline(), rude, Link.IDEAL);
        try (MockGateway gateway = new MockGateway(_ -> BOOKED)) {
            assertThat(run(checkouts(foreign), gateway.url())).allMatch(request -> request.getAttemptsCount() == 3);

            assertThat(gateway.checkouts()).map(Seen::connection).doesNotHaveDuplicates();
            assertThat(gateway.checkouts())
                    .flatMap(seen -> seen.headers().names())
                    .doesNotContain("attempt", "deadline-ms", "patience-ms", "retry-ticket", "began-ms");
        }
    }

    @Test
    void aSeedGivesTheSameRequestsWhateverTheAnswers() throws Exception {
        List<Set<Request>> runs = new ArrayList<>();
        for (Reply first : List.of(DECLINED, BOOKED)) {
            try (MockGateway gateway =
                    new MockGateway(seen -> seen.headers().contains("retry-ticket") ? DECLINED : first)) {
                Set<Request> asked = new HashSet<>();
                for (Request request : run(checkouts(OURS), gateway.url())) {
                    asked.add(request.toBuilder()
                            .clearAttempts()
                            .clearId()
                            .clearPlannedUs()
                            .clearLagUs()
                            .build());
                }
                runs.add(asked);
            }
        }
        assertThat(runs.getFirst()).hasSizeGreaterThan(50).isEqualTo(runs.getLast());
    }

    @Test
    void aSilentGatewaySlowsNobodyAndWarnsNobodyOff() throws Exception {
        Population brief = new Population(
                "brief", 100, Patience.of(Duration.ofSeconds(10)), OURS.deadline(), new Client.Ours(), Link.IDEAL);
        // The load ends long before the first caller gives up, so the mock has time to read it.
        Duration end = Duration.ofSeconds(2);
        Rate rate = new Rate(List.of(new Rate.Point(end, 200), new Rate.Point(end, 0)));
        Shape large = new Shape(0, 0, 0, 0, 100, 100, 20);
        Stream stream = new Stream("large", brief, new Arrivals.Poisson(rate), Mix.CHECKOUT, large, KeyMisuse.NONE);
        try (MockGateway gateway = new MockGateway(_ -> null)) {
            List<Request> requests = run(stream, gateway.url());

            assertThat(requests)
                    .hasSizeGreaterThan(50)
                    .allMatch(request -> request.getAttempts(0).getStatus() == 0);
            assertThat(gateway.checkouts()).hasSizeGreaterThanOrEqualTo(requests.size());
        }
    }

    @Test
    void aDeviceThatHasLeftAFrozenGatewayBeginsNoCallThere() throws Exception {
        Population one = new Population(
                "one", 1, Patience.of(Duration.ofSeconds(17)), Duration.ofSeconds(17), new Client.Ours(), Link.IDEAL);
        var thaw = new CompletableFuture<Reply>();
        var frozen = new AtomicInteger(-1);
        IntFunction<MockGateway> freezingIfFirst = index -> new MockGateway(_ -> {
            frozen.compareAndSet(-1, index);
            return frozen.get() == index
                    ? thaw.completeOnTimeout(DECLINED, 19, TimeUnit.SECONDS).join()
                    : DECLINED;
        });
        try (MockGateway first = freezingIfFirst.apply(0);
                MockGateway second = freezingIfFirst.apply(1)) {
            List<Request> requests =
                    run(Stream.steady("few", one, 10, Mix.CHECKOUT), Duration.ofSeconds(19), first.url(), second.url());

            long leftUs = requests.stream()
                    .filter(request -> request.getAttempts(0).getStatus() == 0)
                    .mapToLong(request -> request.getPlannedUs()
                            + request.getAttempts(0).getWaitUs()
                            + request.getAttempts(0).getTookUs())
                    .min()
                    .orElseThrow();
            assertThat(requests)
                    .filteredOn(request -> request.getPlannedUs() > leftUs + 1_000)
                    .map(request -> request.getAttempts(0).getGateway())
                    .containsOnly(1 - frozen.get());
        }
    }

    @Test
    void devicesThatShareSocketsLeaveAnUnfitGatewayAndReturnWhenItIsFit() throws Exception {
        Population few = new Population("few", 60, OURS.patience(), OURS.deadline(), new Client.Ours(), Link.IDEAL);
        var sinceItsLast = new AtomicInteger();
        var deserted = new CompletableFuture<Void>();
        Set<String> returned = ConcurrentHashMap.newKeySet();
        IntFunction<MockGateway> gateway = name -> new MockGateway(seen -> {
                    if (name == 1) {
                        sinceItsLast.set(0);
                        if (deserted.isDone()) {
                            returned.add(seen.headers().get("authorization"));
                        }
                    } else if (sinceItsLast.incrementAndGet() == 100) {
                        deserted.complete(null);
                    }
                    return DECLINED;
                })
                .inFleet(name, (watched, say) -> {
                    if (watched == 1) {
                        say.accept(1);
                        var _ = deserted.thenRun(() -> say.accept(0));
                    }
                });
        try (MockGateway first = gateway.apply(1);
                MockGateway second = gateway.apply(2);
                MockGateway third = gateway.apply(3)) {
            Stream stream = Stream.steady("checkouts", few, 300, Mix.CHECKOUT);
            run(stream, Duration.ofSeconds(4), first.url(), second.url(), third.url());
        }

        assertThat(deserted).isDone();
        assertThat(returned).hasSizeBetween(10, 30);
    }

    @Test
    void aDeviceKeepsToItsGatewayBetweenCalls() throws Exception {
        List<MockGateway> gateways = IntStream.range(0, 24)
                .mapToObj(_ -> new MockGateway(_ -> DECLINED))
                .toList();
        try {
            List<Request> requests = run(
                    Stream.steady("checkouts", OURS, 1_000, Mix.CHECKOUT),
                    Duration.ofSeconds(2),
                    gateways.stream().map(MockGateway::url).toArray(URI[]::new));

            Collection<Set<Integer>> visited = requests.stream()
                    .collect(groupingBy(
                            Request::getShopper,
                            mapping(request -> request.getAttempts(0).getGateway(), toSet())))
                    .values();
            // The stay of a few devices ends within these seconds.
            assertThat(visited).filteredOn(some -> some.size() > 1).hasSizeLessThan(visited.size() / 10);
            assertThat(visited.stream().flatMap(Set::stream).distinct()).hasSize(gateways.size());
        } finally {
            gateways.forEach(MockGateway::close);
        }
    }

    @Test
    void aGeneratorThatIsHopelesslyBehindEndsItsRunAndRecordsTheLag() throws Exception {
        var heldUp = new AtomicBoolean();
        RetryRule holdsUpItsLoop = (_, _, _, _, _, _) -> {
            long until = System.nanoTime() + Spell.HOPELESS_LAG.plusSeconds(1).toNanos();
            for (boolean first = !heldUp.getAndSet(true); first && System.nanoTime() < until; ) {
                LockSupport.parkNanos(until - System.nanoTime());
            }
            return RetryRule.GIVE_UP;
        };
        Part part = new Part(folder, 0);
        var workload = new Workload(7, Duration.ofHours(1), new Market(3, 100, 0, 0, 0), List.of(checkouts(OURS)));
        var settings = new Settings(part, 1, HarnessClock.anchor(0), _ -> holdsUpItsLoop, _ -> {});
        try (MockGateway gateway = new MockGateway(_ -> BOOKED);
                LoadGenerator generator = LoadGenerator.open(
                        new Target(List.of(gateway.url()), new byte[32], 0, null, false), workload, settings)) {
            generator.run(Instant.now(), () -> true);
            generator.audit();
        }

        assertThat(Json.read(part.loadLog(), LoadLog.class).lag().maxMs()).isGreaterThanOrEqualTo(5_000.0);
    }

    @Test
    void failingToConnectIsNoAttempt() throws Exception {
        try (MockGateway alive = new MockGateway(_ -> DECLINED)) {
            MockGateway dead = new MockGateway(_ -> DECLINED);
            URI nobodyThere = dead.url();
            dead.close();

            assertThat(run(checkouts(OURS), nobodyThere, alive.url()))
                    .allSatisfy(request -> assertThat(request.getAttemptsList())
                            .map(Attempt::getGateway)
                            .containsExactly(1));
        }
    }

    @Test
    void devicesWithConnectionsOfTheirOwnShareNoneAndLeaveADeadGateway() throws Exception {
        Population connected =
                new Population("connected", 20, OURS.patience(), OURS.deadline(), new Client.Ours(true), Link.IDEAL);
        try (MockGateway alive = new MockGateway(_ -> DECLINED)) {
            MockGateway dead = new MockGateway(_ -> DECLINED);
            URI nobodyThere = dead.url();
            dead.close();
            assertThat(run(checkouts(connected), nobodyThere, alive.url()))
                    .allSatisfy(request -> assertThat(
                                    request.getAttemptsList().getLast().getStatus())
                            .isEqualTo(402));
            Map<Integer, Set<String>> tokens = alive.checkouts().stream()
                    .collect(groupingBy(
                            Seen::connection, mapping(seen -> seen.headers().get("authorization"), toSet())));
            assertThat(tokens.values()).allMatch(ofOneConnection -> ofOneConnection.size() == 1);
            assertThat(tokens).hasSizeLessThan(alive.checkouts().size() / 2);
        }
    }

    @Test
    void aBalancerDealsAttemptsOutWhateverTheirTicketsAndPatienceIsSpread() throws Exception {
        Patience spread = new Patience(Duration.ofSeconds(5), Duration.ofSeconds(30));
        Link balanced = new Link(Duration.ZERO, 0, Duration.ZERO, 1, false, true);
        Population crowd = new Population("crowd", 1_000, spread, OURS.deadline(), new Client.Ours(), balanced);
        try (MockGateway booking = new MockGateway(_ -> BOOKED);
                MockGateway serving = new MockGateway(_ -> DECLINED)) {
            List<Request> requests = run(checkouts(crowd), booking.url(), serving.url());

            assertThat(serving.checkouts()).anyMatch(seen -> seen.headers().contains("retry-ticket"));
            assertThat(booking.checkouts()).anyMatch(seen -> seen.headers().contains("retry-ticket"));
            assertThat(requests)
                    .map(Request::getPatienceMs)
                    .allMatch(millis -> millis >= 5_000 && millis <= 30_000)
                    .anyMatch(millis -> millis < 15_000)
                    .anyMatch(millis -> millis > 20_000);
        }
    }
}
