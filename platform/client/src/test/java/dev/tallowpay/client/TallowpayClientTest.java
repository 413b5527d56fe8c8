package dev.tallowpay.client;

import static dev.tallowpay.client.ScriptedGateway.HANG_UP;
import static dev.tallowpay.client.ScriptedGateway.SAY_NOTHING;
import static dev.tallowpay.client.ScriptedGateway.answer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.client.Messages.Basket;
import dev.tallowpay.client.Messages.Item;
import dev.tallowpay.client.Messages.Receipt;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TallowpayClientTest {
    private static final Basket BASKET = new Basket("m1", List.of(new Item("a", 2)));
    private static final Receipt RECEIPT = new Receipt("o", 2598, "r");
    private static final String PAID =
            answer(201, "{\"order_id\":\"o\",\"total\":2598,\"request_id\":\"r\",\"new\":1}", "Outcome: applied");
    private static final String STALLED = "{\"status\":503,\"code\":\"stalled\",\"detail\":\"\"}";
    private static final String CLOSED_TOO_LATE =
            answer(200, "{\"state\":\"applied\",\"request_id\":\"r\"}", "Outcome: applied");
    private static final String REFUSED = answer(503, STALLED, "Outcome: refused", "Retry-After-Ms: 1");

    /** Starts at the first gateway, and after silence waits for the given time. */
    private static TallowpayClient client(Duration afterSilence, URI... gateways) {
        Random rigged = rigged(afterSilence);
        return new TallowpayClient(new Gateways(
                ClientSettings.of(List.of(gateways), () -> "token").withBudget(Duration.ofSeconds(2)), rigged));
    }

    private static Random rigged(Duration afterSilence) {
        return new Random(1) {
            private boolean homeChosen;

            @Override
            public int nextInt(int bound) {
                int value = homeChosen ? super.nextInt(bound) : 0;
                homeChosen = true;
                return value;
            }

            @Override
            public long nextLong(long bound) {
                return afterSilence.toNanos();
            }
        };
    }

    private static TallowpayClient impatient(ScriptedGateway gateway) {
        return client(Duration.ofMinutes(1), gateway.url());
    }

    /** Or the first test's connection could come so late that its attempt counts as a retry. */
    @BeforeAll
    static void loadTheTransport() throws Exception {
        try (ScriptedGateway gateway = new ScriptedGateway(PAID)) {
            client(Duration.ZERO, gateway.url()).checkout(BASKET, 2598).send();
        }
    }

    @Test
    void anEndlessBudgetAndPatienceAreNoLimit() throws Exception {
        String booked = answer(503, STALLED, "Outcome: refused", "Retry-After-Ms: 1", "Retry-Ticket: t");
        for (Duration endless : List.of(
                Duration.ofNanos(Long.MAX_VALUE),
                Duration.ofMillis(Long.MAX_VALUE),
                ChronoUnit.FOREVER.getDuration())) {
            try (ScriptedGateway gateway = new ScriptedGateway(booked, PAID)) {
                var client = new TallowpayClient(ClientSettings.of(List.of(gateway.url()), () -> "token")
                        .withBudget(endless)
                        .withPatience(endless));

                assertThat(client.checkout(BASKET, 2598).send().orElseThrow()).isEqualTo(RECEIPT);
            }
        }
    }

    @Test
    void keepsItsAppointment() throws Exception {
        String booked = answer(503, STALLED, "Outcome: refused", "Retry-After-Ms: 300", "Retry-Ticket: t");
        try (ScriptedGateway gateway = new ScriptedGateway(booked, PAID)) {
            Write<Receipt> payment = impatient(gateway).checkout(BASKET, 2598).withKey(" a\"b");

            assertThat(payment.send().orElseThrow()).isEqualTo(RECEIPT);
            assertThat(gateway.requests.get(1).headers())
                    .containsEntry("Attempt", "2")
                    .containsEntry("Retry-Ticket", "t")
                    .containsEntry("Idempotency-Key", "\" a\\\"b\"");
            assertThat(gateway.requests.get(1).atNanos()
                            - gateway.requests.get(0).atNanos())
                    .isGreaterThanOrEqualTo(300_000_000);
        }
    }

    @Test
    void aRefusalWithoutATicketEndsTheCall() throws Exception {
        try (ScriptedGateway gateway = new ScriptedGateway(REFUSED, PAID)) {
            Result<Receipt> result = impatient(gateway).checkout(BASKET, 2598).send();

            assertThat(result.outcome()).isEqualTo(Outcome.REFUSED);
            assertThatThrownBy(result::orElseThrow).hasMessageContaining("stalled");
            assertThat(gateway.requests).hasSize(1);
        }
    }

    @Test
    void aRefusalFromAGatewayThatHadBeenSilentIsPacedLikeSilenceAndLeavesNoDoubt() throws Exception {
        String unread = answer(
                503, "{\"status\":503,\"code\":\"unread\",\"detail\":\"\"}", "Outcome: refused", "Retry-After-Ms: 200");
        try (ScriptedGateway woken = new ScriptedGateway(unread, PAID, unread);
                ScriptedGateway other = new ScriptedGateway(PAID)) {
            Result<Receipt> soon = client(Duration.ofMillis(100), woken.url(), other.url())
                    .checkout(BASKET, 2598)
                    .send();

            assertThat(soon.orElseThrow()).isEqualTo(RECEIPT);
            assertThat(woken.requests.get(1).headers()).containsEntry("Attempt", "2");
            assertThat(woken.requests.get(1).atNanos() - woken.requests.get(0).atNanos())
                    .isGreaterThanOrEqualTo(300_000_000);
            assertThat(impatient(woken).checkout(BASKET, 2598).send().outcome()).isEqualTo(Outcome.REFUSED);
        }
    }

    @Test
    void theTransportSendsNoWriteAgainBehindOurBack() throws Exception {
        try (ScriptedGateway gateway = new ScriptedGateway()) {
            TallowpayClient client = impatient(gateway);
            List<Write<?>> writes =
                    List.of(client.checkout(BASKET, 1), client.setPrice("a", 1), client.removeFromCart("m", "a"));
            for (Write<?> write : writes) {
                assertThat(write.send().outcome()).isEqualTo(Outcome.UNKNOWN);
            }

            assertThat(gateway.requests).hasSize(writes.size());
        }
    }

    @Test
    void norARead() throws Exception {
        try (ScriptedGateway gateway = new ScriptedGateway()) {
            assertThat(impatient(gateway).account().send().outcome()).isEqualTo(Outcome.REFUSED);

            assertThat(gateway.requests).hasSize(1);
        }
    }

    @Test
    void aLostAnswerStaysUnknownAfterARefusal() throws Exception {
        try (ScriptedGateway gateway = new ScriptedGateway(HANG_UP, REFUSED)) {
            Result<Receipt> result =
                    client(Duration.ZERO, gateway.url()).checkout(BASKET, 2598).send();

            assertThat(result.outcome()).isEqualTo(Outcome.UNKNOWN);
            assertThat(gateway.requests).hasSize(2);
        }
    }

    @Test
    void aWriteThatIsSentAgainStaysUnknownAfterARefusal() throws Exception {
        try (ScriptedGateway gateway = new ScriptedGateway(REFUSED, REFUSED, answer(502, ""), REFUSED, PAID)) {
            Write<Receipt> payment = impatient(gateway).checkout(BASKET, 2598);

            assertThat(payment.send().outcome()).isEqualTo(Outcome.REFUSED);
            assertThat(payment.send().outcome()).isEqualTo(Outcome.REFUSED);
            assertThat(payment.send().outcome()).isEqualTo(Outcome.UNKNOWN);
            assertThat(payment.send().outcome()).isEqualTo(Outcome.UNKNOWN);
            assertThat(payment.send().outcome()).isEqualTo(Outcome.APPLIED);
        }
    }

    @Test
    void staysWithItsGatewayAfterATimeout() throws Exception {
        try (ScriptedGateway silent = new ScriptedGateway(SAY_NOTHING, PAID);
                ScriptedGateway other = new ScriptedGateway()) {
            TallowpayClient client = client(Duration.ZERO, silent.url(), other.url());

            assertThat(client.checkout(BASKET, 2598).send().orElseThrow()).isEqualTo(RECEIPT);
            assertThat(other.requests).isEmpty();
        }
    }

    @Test
    void leavesAnHttp1PeerThatStaysSilent() throws Exception {
        // Seven timeouts take over 14 s.
        String[] script = new String[9];
        Arrays.fill(script, SAY_NOTHING);
        script[8] = REFUSED;
        try (ScriptedGateway silent = new ScriptedGateway(script);
                ScriptedGateway other = new ScriptedGateway(PAID)) {
            var settings = ClientSettings.of(List.of(silent.url(), other.url()), () -> "token")
                    .withBudget(Duration.ofSeconds(2))
                    .withPatience(Duration.ofMinutes(2));

            new TallowpayClient(new Gateways(settings, rigged(Duration.ZERO)))
                    .checkout(BASKET, 2598)
                    .send();

            assertThat(other.requests).isNotEmpty();
        }
    }

    @Test
    void aLongPollOnASlowLinkLeavesTimeForItsAnswer() throws Exception {
        try (ScriptedGateway far = ScriptedGateway.droppingTheFirstDial(REFUSED)) {
            var settings = ClientSettings.of(List.of(far.url()), () -> "token");
            new TallowpayClient(new Gateways(settings, rigged(Duration.ZERO)))
                    .awaitEvents("", 1, Duration.ofSeconds(30))
                    .send();

            var headers = far.requests.get(0).headers();
            assertThat(Long.parseLong(headers.get("Deadline-Ms")))
                    .isLessThan(Long.parseLong(headers.get("Patience-Ms")));
        }
    }

    @Test
    void aLongPollIsNoSilence() throws Exception {
        try (ScriptedGateway holding = new ScriptedGateway(SAY_NOTHING, PAID);
                ScriptedGateway other = new ScriptedGateway(PAID)) {
            var settings = ClientSettings.of(List.of(holding.url(), other.url()), () -> "token");
            var client = new TallowpayClient(new Gateways(settings, rigged(Duration.ZERO)));
            var poll = client.awaitEvents("", 1, Duration.ofSeconds(30)).sendAsync();
            Thread.sleep(15_000);
            poll.cancel(true);

            assertThat(client.checkout(BASKET, 2598).send().orElseThrow()).isEqualTo(RECEIPT);
            assertThat(other.requests).isEmpty();
        }
    }

    @Test
    void leavesAGatewayThatServesNothingForOneThatServes() throws Exception {
        try (ScriptedGateway cutOff = new ScriptedGateway(REFUSED, REFUSED, REFUSED, REFUSED);
                ScriptedGateway other = new ScriptedGateway(PAID, PAID)) {
            TallowpayClient client = client(Duration.ZERO, cutOff.url(), other.url());
            client.checkout(BASKET, 2598).send();
            client.checkout(BASKET, 2598).send();

            assertThat(client.checkout(BASKET, 2598).send().orElseThrow()).isEqualTo(RECEIPT);
            Thread.sleep(1_100);
            assertThat(client.checkout(BASKET, 2598).send().orElseThrow()).isEqualTo(RECEIPT);
            assertThat(cutOff.requests).hasSize(2);
            assertThat(other.requests.get(0).headers()).containsEntry("Attempt", "1");
        }
    }

    @Test
    void aWriteThatIsSentAgainElsewhereSaysThatItIsARetryAndStaysUnknown() throws Exception {
        String expired = answer(504, "{\"status\":504,\"code\":\"expired\",\"detail\":\"\"}", "Outcome: unknown");
        try (ScriptedGateway home = new ScriptedGateway(expired, REFUSED);
                ScriptedGateway other = new ScriptedGateway(REFUSED)) {
            Write<Receipt> payment =
                    client(Duration.ZERO, home.url(), other.url()).checkout(BASKET, 2598);
            for (int i = 0; i < 3; i++) {
                assertThat(payment.send().outcome()).isEqualTo(Outcome.UNKNOWN);
            }

            assertThat(home.requests).hasSize(2);
            assertThat(other.requests).hasSize(1);
            assertThat(other.requests.get(0).headers()).containsEntry("Attempt", "2");
        }
    }

    @Test
    void staysWithAGatewayThatIsOnlyOverloaded() throws Exception {
        String full = answer(503, "{\"status\":503,\"code\":\"overloaded\",\"detail\":\"\"}", "Outcome: refused");
        try (ScriptedGateway home = new ScriptedGateway(full, full, full);
                ScriptedGateway other = new ScriptedGateway()) {
            TallowpayClient client = client(Duration.ZERO, home.url(), other.url());
            for (int i = 0; i < 3; i++) {
                client.checkout(BASKET, 2598).send();
            }

            assertThat(home.requests).hasSize(3);
        }
    }

    @Test
    void aClosedConnectionSendsTheCallToAnotherGateway() throws Exception {
        try (ScriptedGateway stopping = new ScriptedGateway(HANG_UP);
                ScriptedGateway other = new ScriptedGateway(PAID)) {
            // A younger attempt would not ask for room.
            stopping.holdsFor = Duration.ofMillis(220);
            Result<Receipt> result = client(Duration.ZERO, stopping.url(), other.url())
                    .checkout(BASKET, 2598)
                    .send();

            assertThat(result.orElseThrow()).isEqualTo(RECEIPT);
            assertThat(other.requests.get(0).headers()).containsEntry("Attempt", "2");
        }
    }

    @Test
    void behindAForwardProxyACallIsSentAgainThoughItCannotAskForRoom() throws Exception {
        ProxySelector usual = ProxySelector.getDefault();
        try (ScriptedGateway proxy = new ScriptedGateway(HANG_UP, PAID);
                ClosedPort walledOff = new ClosedPort()) {
            // A younger attempt would not ask for room.
            proxy.holdsFor = Duration.ofMillis(220);
            ProxySelector.setDefault(ProxySelector.of(
                    new InetSocketAddress(proxy.url().getHost(), proxy.url().getPort())));
            TallowpayClient client = client(Duration.ofMillis(100), walledOff.url());

            assertThat(client.checkout(BASKET, 2598)
                            .sendAsync()
                            .get(10, TimeUnit.SECONDS)
                            .orElseThrow())
                    .isEqualTo(RECEIPT);
            assertThat(proxy.requests.get(1).headers()).containsEntry("Attempt", "2");
        } finally {
            ProxySelector.setDefault(usual);
        }
    }

    @Test
    void afterTwoErrorPagesOfAProxyAnotherGatewayIsTried() throws Exception {
        String page = answer(503, "<html>Connection refused</html>");
        try (ScriptedGateway dead = new ScriptedGateway(page, page, page);
                ScriptedGateway other = new ScriptedGateway(PAID)) {
            TallowpayClient client = client(Duration.ZERO, dead.url(), other.url());

            assertThat(client.checkout(BASKET, 2598).send().outcome()).isEqualTo(Outcome.UNKNOWN);
            assertThat(client.checkout(BASKET, 2598).send().outcome()).isEqualTo(Outcome.UNKNOWN);
            assertThat(client.checkout(BASKET, 2598).send().outcome()).isEqualTo(Outcome.APPLIED);
        }
    }

    @Test
    void byDefaultACallIsSentOnceWithItsWholePatience() throws Exception {
        try (ScriptedGateway holding = new ScriptedGateway(SAY_NOTHING);
                ScriptedGateway other = new ScriptedGateway()) {
            Random rigged = rigged(Duration.ZERO);
            var settings = ClientSettings.of(List.of(holding.url(), other.url()), () -> "token");
            var payment = new TallowpayClient(new Gateways(settings, rigged))
                    .checkout(BASKET, 2598)
                    .sendAsync();

            assertThatThrownBy(() -> payment.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            assertThat(holding.requests).hasSize(1);
            var headers = holding.requests.get(0).headers();
            assertThat(headers.get("Deadline-Ms")).isNotNull().isEqualTo(headers.get("Patience-Ms"));
            assertThat(other.requests).isEmpty();
            payment.cancel(true);
        }
    }

    @Test
    void theDeadlineLeavesTimeToHearTheAnswerWithinThePatience() throws Exception {
        try (ScriptedGateway gateway = new ScriptedGateway(PAID, PAID, PAID)) {
            var client = new TallowpayClient(ClientSettings.of(List.of(gateway.url()), () -> "token"));
            for (int i = 0; i < 3; i++) {
                client.checkout(BASKET, 2598).send();

                assertThat(gateway.requests.get(i).headers().get("Deadline-Ms"))
                        .asLong()
                        .isLessThanOrEqualTo(29_750);
            }
        }
    }

    @Test
    void aWaitForEventsIsCutToWhatAGatewayTakes() throws Exception {
        try (ScriptedGateway gateway = new ScriptedGateway(REFUSED)) {
            client(Duration.ZERO, gateway.url())
                    .awaitEvents("", 1, ChronoUnit.FOREVER.getDuration())
                    .send();

            assertThat(gateway.requests.get(0).line()).contains("&wait_ms=30000 ");
        }
    }

    @Test
    void aCallEndsWithItsPatience() throws Exception {
        try (ServerSocket frozen = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            var settings =
                    ClientSettings.of(List.of(URI.create("http://127.0.0.1:" + frozen.getLocalPort())), () -> "token");
            var gateways = new Gateways(settings.withPatience(Duration.ofMillis(200)));
            var client = new TallowpayClient(gateways);
            ScheduledExecutorService loop = gateways.transport.loop();
            var payment = client.checkout(BASKET, 2598).sendAsync();

            // The dial goes on for far longer. This wait blocks the loop, so no later timer can end the call.
            var ended = loop.submit(
                            () -> loop.schedule(() -> payment.get(30, TimeUnit.SECONDS), 690, TimeUnit.MILLISECONDS))
                    .get();
            assertThat(ended.get().outcome()).isEqualTo(Outcome.REFUSED);
        }
    }

    @Test
    void failingToConnectIsNoAttempt() throws Exception {
        try (ScriptedGateway live = new ScriptedGateway(REFUSED);
                ClosedPort dead = new ClosedPort()) {
            Result<Receipt> result = client(Duration.ZERO, dead.url(), live.url())
                    .checkout(BASKET, 2598)
                    .send();

            assertThat(result.outcome()).isEqualTo(Outcome.REFUSED);
            assertThat(live.requests.get(0).headers()).containsEntry("Attempt", "1");
        }
    }

    @Test
    void aHandshakeThatHangsIsNoAttempt() throws Exception {
        try (ServerSocket frozen = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                ScriptedGateway live = new ScriptedGateway(REFUSED)) {
            URI url = URI.create("https://127.0.0.1:" + frozen.getLocalPort());

            Result<Receipt> result = client(Duration.ZERO, url, live.url())
                    .checkout(BASKET, 2598)
                    .send();

            assertThat(result.outcome()).isEqualTo(Outcome.REFUSED);
            assertThat(live.requests).hasSize(1);
        }
    }

    @Test
    void aConnectionThatHadToWaitCarriesNoRequestUntilThereIsRoom() throws Exception {
        try (ScriptedGateway writes = ScriptedGateway.droppingTheFirstDial(PAID);
                ScriptedGateway reads = ScriptedGateway.droppingTheFirstDial(REFUSED)) {
            var payment =
                    client(Duration.ZERO, writes.url()).checkout(BASKET, 2598).sendAsync();
            client(Duration.ZERO, reads.url()).account().send();

            assertThat(payment.join().orElseThrow()).isEqualTo(RECEIPT);
            for (ScriptedGateway gateway : List.of(writes, reads)) {
                assertThat(gateway.requests).hasSize(1);
                assertThat(gateway.requests.get(0).headers()).containsEntry("Attempt", "2");
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "422, key_reused, REFUSED",
        "400, invalid_field, REFUSED",
        "403, forbidden, REFUSED",
        "400, invalid_header, UNKNOWN",
        "401, expired_token, UNKNOWN"
    })
    void closingAWriteThatCannotHaveAppliedItsKeyIsRefused(int status, String code, Outcome outcome) throws Exception {
        String replay = answer(
                status,
                "{\"status\":%s,\"code\":\"%s\",\"detail\":\"no\"}".formatted(status, code),
                "Outcome: refused");
        try (ScriptedGateway gateway = new ScriptedGateway(CLOSED_TOO_LATE, replay)) {
            Result<Receipt> result = impatient(gateway).checkout(BASKET, 2598).close();

            assertThat(result.problem().orElseThrow().code()).isEqualTo(code);
            assertThat(result.outcome()).isEqualTo(outcome);
        }
    }

    @Test
    void closingGivesTheFateOfAWrite() throws Exception {
        String inTime = answer(200, "{\"state\":\"not_applied\",\"request_id\":null}", "Outcome: applied");
        String proxy = answer(502, "<html>Bad Gateway</html>");
        try (ScriptedGateway gateway =
                new ScriptedGateway(proxy, REFUSED, CLOSED_TOO_LATE, REFUSED, CLOSED_TOO_LATE, PAID, inTime)) {
            Write<Receipt> payment = impatient(gateway).checkout(BASKET, 2598).withKey("a/b");

            assertThat(payment.send().outcome()).isEqualTo(Outcome.UNKNOWN);
            assertThat(payment.close().outcome()).as("the close is refused").isEqualTo(Outcome.UNKNOWN);
            assertThat(payment.close().outcome()).as("the replay is refused").isEqualTo(Outcome.UNKNOWN);
            assertThat(payment.close().orElseThrow()).isEqualTo(RECEIPT);
            assertThat(payment.withKey("unused").close().outcome()).isEqualTo(Outcome.NOT_APPLIED);
            assertThat(gateway.requests.get(1).line()).startsWith("POST /v1/keys/%22a%2Fb%22/close ");
        }
    }
}
