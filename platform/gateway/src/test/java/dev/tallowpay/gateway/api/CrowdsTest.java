package dev.tallowpay.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.admission.Triage;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.gateway.auth.TokenKeys;
import dev.tallowpay.gateway.http.Header;
import dev.tallowpay.gateway.http.Inbound;
import dev.tallowpay.gateway.http.Outbound;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.api.Placement;
import io.netty.buffer.Unpooled;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The API in simulated time, at 20,000 requests a second. Every tenth is a bystander's checkout. */
class CrowdsTest {
    private static final Placement PLACEMENT = new Placement(1);
    private static final long GAP_NANOS = 50_000;
    private static final int IN_HALF_A_SECOND = 10_000;
    private static final Verdict UNFAIR = new Verdict(new Reply.Refused(Cause.UNFAIR), 1, null);
    private static final Call SHOPPER = Call.checkout("k").as("shopper:hot").set("attempt", "1");

    enum Flood {
        SHOPPER(i -> CrowdsTest.SHOPPER.body(basket("m" + i % 100))),
        MERCHANT(i -> checkout(i).body(basket("hot"))),
        MERCHANT_NAMED_LAST(i -> checkout(i)
                .body("{\"items\":[{\"sku\":\"a\",\"quantity\":1}], \"expected_total\":1, \"merchant\" : \"hot\"}"));

        @SuppressWarnings("ImmutableEnumChecker")
        final IntFunction<Call> calls;

        Flood(IntFunction<Call> calls) {
            this.calls = calls;
        }
    }

    private static final List<Call> CHECKOUTS = new ArrayList<>();

    static {
        for (int i = 0; i < 997; i++) {
            CHECKOUTS.add(SHOPPER.as("shopper:s" + i).body(basket("m" + i % 100)));
        }
    }

    private long now;
    private long waitedNanos;
    private int floodRead;
    private boolean inFlood;
    private Function<Attempt, Verdict> forFlood = TestGateway::receipt;
    private final List<Outbound> bystanders = new ArrayList<>();
    private final Set<Long> bystandersPatience = new HashSet<>();
    private final List<Outbound> flooders = new ArrayList<>();

    private final Edge edge = new Edge() {
        @Override
        public void submit(Attempt attempt, Consumer<Verdict> done) {
            floodRead += inFlood ? 1 : 0;
            if (!inFlood) {
                bystandersPatience.add(attempt.head().patienceNanos());
            }
            done.accept(inFlood ? forFlood.apply(attempt) : TestGateway.receipt(attempt));
        }

        @Override
        public Triage triage(Loop loop) {
            return new Triage() {
                @Override
                public boolean dismisses(long arrivedAt, Deadline deadline) {
                    return now - arrivedAt > 50_000_000;
                }
            };
        }
    };

    @AutoClose
    private final TestGateway lenderOfALoop = new TestGateway(edge);

    private final Api api = new Api(
            TokenKeys.of(Call.TOKEN_KEY),
            () -> PLACEMENT,
            EdgeLink.direct(edge, lenderOfALoop.loop()),
            () -> now,
            new ApiMetrics(new PrometheusRegistry()));

    private static String basket(String merchant) {
        return Call.CHECKOUT.replace("m1", merchant);
    }

    private static Call checkout(int i) {
        return CHECKOUTS.get(i % CHECKOUTS.size());
    }

    /** Only the answers of the latest half second are kept. */
    private void play(IntFunction<Call> flood) {
        bystanders.clear();
        flooders.clear();
        floodRead = 0;
        for (int i = 0; i < IN_HALF_A_SECOND; i++) {
            now += GAP_NANOS;
            inFlood = i % 10 != 0;
            Call call = inFlood ? flood.apply(i) : checkout(i);
            Inbound request = new Inbound(call.method(), call.target(), now - waitedNanos);
            call.headers().forEach(header -> request.addHeader(header.getKey(), header.getValue()));
            request.addContent(Unpooled.wrappedBuffer(call.body()));
            api.handle(request, (inFlood ? flooders : bystanders)::add);
        }
    }

    private void settle(IntFunction<Call> flood) {
        play(flood);
        play(flood);
    }

    @ParameterizedTest
    @EnumSource
    void aGatewayThatIsBehindRefusesTheCrowdAndReadsItsBystanders(Flood flood) {
        waitedNanos = 60_000_000;
        settle(flood.calls);

        assertThat(bystanders).extracting(Outbound::status).containsOnly(201);
        assertThat(flooders).extracting(Outbound::status).containsOnly(503);
        assertThat(api.hasShed()).as("calls for helpers").isTrue();
    }

    @Test
    void andPaymentsAmongOtherRequests() {
        waitedNanos = 60_000_000;
        settle(i -> new Call("GET", "/v1/account", checkout(i).headers(), new byte[0]));

        assertThat(bystanders).extracting(Outbound::status).containsOnly(201);
        assertThat(floodRead).isZero();
    }

    @Test
    void anEvenOverloadSparesNobody() {
        waitedNanos = 60_000_000;
        settle(CrowdsTest::checkout);

        assertThat(bystanders).extracting(Outbound::status).containsOnly(503);
        assertThat(api.hasShed()).as("calls for helpers").isFalse();
    }

    @Test
    void aLateCallerIsInvitedBackUnlessThoseWhoAreReadFindNoRoom() {
        IntFunction<Call> everyOtherLate = i -> {
            waitedNanos = i % 2 * 60_000_000L;
            return checkout(i);
        };
        settle(everyOtherLate);
        assertThat(refusalCodes()).containsOnly("unread");

        forFlood = _ -> new Verdict(new Reply.Refused(Cause.OVERLOADED), 1, null);
        settle(everyOtherLate);
        assertThat(refusalCodes()).containsOnly("overloaded");

        forFlood = _ -> new Verdict(new Reply.Refused(Cause.OVERLOADED), 1, "ticket");
        settle(everyOtherLate);
        assertThat(refusalCodes()).containsOnly("overloaded", "unread");
    }

    private Stream<String> refusalCodes() {
        return flooders.stream()
                .filter(answer -> answer.status() == 503)
                .map(answer -> new String(answer.body(), UTF_8).replaceAll(".*\"code\":\"(\\w+).*", "$1"));
    }

    @ParameterizedTest
    @EnumSource
    void ofACrowdThatIsMostlyRefusedLittleIsReadUntilThereIsRoom(Flood flood) {
        forFlood = _ -> UNFAIR;
        settle(flood.calls);

        assertThat(floodRead).isBetween(1, flooders.size() / 20);
        assertThat(bystanders).extracting(Outbound::status).containsOnly(201);
        assertThat(flooders).allSatisfy(answer -> {
            assertThat(answer.status()).isEqualTo(429);
            assertThat(answer.header(Header.OUTCOME)).hasToString("refused");
            assertThat(answer.header(Header.RETRY_AFTER)).isNotNull();
        });

        forFlood = TestGateway::receipt;
        settle(flood.calls);
        assertThat(flooders).extracting(Outbound::status).containsOnly(201);
    }

    @ParameterizedTest
    @EnumSource
    void aCrowdThatIsBeingShedLeavesTheSlotsToItsBystanders(Flood flood) {
        Set<Boolean> couldWait = new HashSet<>();
        Function<Attempt, Verdict> booked = attempt -> {
            couldWait.add(!attempt.head().equals(attempt.head().withoutPatience()));
            return new Verdict(UNFAIR.reply(), 1, "ticket");
        };
        waitedNanos = 20_000_000;
        forFlood = booked;
        settle(flood.calls);
        assertThat(couldWait).as("while the book has room").containsOnly(true);

        forFlood = _ -> UNFAIR;
        play(flood.calls);
        couldWait.clear();
        forFlood = booked;
        play(flood.calls);
        assertThat(couldWait).as("once it has overflowed").containsOnly(false);

        play(flood.calls);
        couldWait.clear();
        play(flood.calls);
        assertThat(couldWait).as("a second later").containsOnly(true);
        assertThat(bystandersPatience).containsOnly(0L);
    }

    @Test
    void aCrowdIsReadInFullWhileHalfOfItIsServed() {
        forFlood = attempt -> floodRead % 2 == 0 ? UNFAIR : TestGateway.receipt(attempt);
        settle(Flood.MERCHANT.calls);

        assertThat(floodRead).isEqualTo(flooders.size());
    }

    @Test
    void butNotIfThatKeepsOthersWaiting() {
        forFlood = _ -> floodRead % 2 == 0 ? UNFAIR : new Verdict(UNFAIR.reply(), 1, "ticket");
        waitedNanos = 20_000_000;
        settle(Flood.MERCHANT.calls);

        assertThat(floodRead).isBetween(1, flooders.size() / 10);
    }

    @Test
    void aCrowdIsReadInFullWhileItIsBooked() {
        forFlood = _ -> new Verdict(UNFAIR.reply(), 1, "ticket");
        waitedNanos = 20_000_000;
        settle(Flood.MERCHANT.calls);

        assertThat(floodRead).isEqualTo(flooders.size());
    }

    @Test
    void theEdgeSeesEveryTicketAndEveryUnmarkedAttempt() {
        forFlood = _ -> UNFAIR;
        settle(i -> i % 2 == 0 ? SHOPPER.set("retry-ticket", "t") : SHOPPER.without("attempt"));

        assertThat(floodRead).isEqualTo(flooders.size());
    }

    @Test
    void aShoppersFloodDoesNotCountAgainstItsMerchant() {
        forFlood = _ -> UNFAIR;
        settle(_ -> SHOPPER.body(basket("m0")));

        assertThat(bystanders).extracting(Outbound::status).containsOnly(201);
    }

    @Test
    void aBadBodyNamesNobody() {
        waitedNanos = 20_000_000;
        List<String> bodies = List.of("", "[", "{\"merchant\"", "{\"merchant\":1}", "{\"merchant\":\"\\", "{,");
        settle(i -> checkout(i).body(bodies.get(i % bodies.size())));

        assertThat(flooders).extracting(Outbound::status).containsOnly(400);
    }
}
