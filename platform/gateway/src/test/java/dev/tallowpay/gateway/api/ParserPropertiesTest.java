package dev.tallowpay.gateway.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.Requests;
import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.auth.TokenKeys;
import dev.tallowpay.gateway.http.Header;
import dev.tallowpay.gateway.http.Inbound;
import dev.tallowpay.gateway.http.Outbound;
import dev.tallowpay.gateway.kit.Answer;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.Mutations;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.rpc.sim.VirtualLoop;
import dev.tallowpay.rpc.sim.VirtualTime;
import dev.tallowpay.store.api.Placement;
import io.netty.buffer.Unpooled;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.math.BigInteger;
import java.net.URLEncoder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.CharRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.NumericChars;
import net.jqwik.api.constraints.StringLength;

class ParserPropertiesTest {
    private static final Placement PLACEMENT = new Placement(4);
    private static final List<Call> SEEDS = List.of(
            Call.checkout("\"k\\\\1\"")
                    .set("traceparent", "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01")
                    .set("deadline-ms", "1500")
                    .set("attempt", "2")
                    .set("patience-ms", "30000")
                    .set("retry-ticket", "abc")
                    .set("x-request-id", "r1"),
            write("PUT", "/v1/products/caf%C3%A9", "merchant:m", "{\"price\": 1299}"),
            write("POST", "/v1/cart/items", "shopper:a", "{\"merchant\":\"m\",\"sku\":\"\\u00e9\",\"quantity\":1}"),
            write("DELETE", "/v1/cart/items/m/a%2Fb", "shopper:a", ""),
            write("POST", "/v1/refunds", "merchant:m", "{\"order_id\":\"o\",\"amount\":5}"),
            write("POST", "/v1/top-ups", "operator:o", "{\"shopper\":\"a\",\"amount\":5}"),
            write("POST", "http://host/v1/keys/k%201/close", "shopper:a", ""),
            Call.of("GET", "/v1/events?after=10&limit=5").as("merchant:m"));

    private final List<Attempt> attempts = new ArrayList<>();
    private final Api api = new Api(
            TokenKeys.of(Call.TOKEN_KEY),
            () -> PLACEMENT,
            EdgeLink.direct(
                    (attempt, done) -> {
                        attempts.add(attempt);
                        done.accept(TestGateway.receipt(attempt));
                    },
                    new VirtualLoop(new VirtualTime())),
            Clock.SYSTEM,
            new ApiMetrics(new PrometheusRegistry()));

    private static Call write(String method, String target, String subject, String body) {
        return Call.of(method, target).as(subject).key("k").body(body);
    }

    private Outbound answer(Call call) {
        attempts.clear();
        Inbound request = new Inbound(call.method(), call.target(), 0);
        call.headers().forEach(header -> request.addHeader(header.getKey(), header.getValue()));
        request.addContent(Unpooled.wrappedBuffer(call.body()));
        List<Outbound> answers = new ArrayList<>();
        api.handle(request, answers::add);
        assertThat(answers).hasSize(1);
        return answers.getFirst();
    }

    @Property(tries = 50_000, seed = "1")
    void aDamagedRequestIsEitherValidOrAProblem(@ForAll Random random) {
        Call seed = SEEDS.get(random.nextInt(SEEDS.size()));
        Map.Entry<String, String> header =
                seed.headers().get(random.nextInt(seed.headers().size()));
        Call call = switch (random.nextInt(3)) {
            case 0 -> new Call(seed.method(), damage(seed.target(), random), seed.headers(), seed.body());
            case 1 -> seed.set(header.getKey(), damage(header.getValue(), random));
            default -> new Call(seed.method(), seed.target(), seed.headers(), Mutations.of(seed.body(), random));
        };

        Outbound answer = answer(call);

        assertThat(requireNonNull(answer.header(Header.REQUEST_ID))).matches("[ -~]{1,128}");
        if (attempts.isEmpty()) {
            assertThat(answer.status()).isBetween(400, 405);
            assertThat(new Answer(0, Map.of(), new String(answer.body(), UTF_8)).code())
                    .isNotEmpty();
        } else {
            Attempt attempt = attempts.getFirst();
            assertThat(Requests.fault(attempt.request())).isNull();
            assertThat(attempt.head().deadline().nanos()).isBetween(0L, Api.MAX_BUDGET.toNanos());
        }
    }

    private static String damage(String text, Random random) {
        return new String(Mutations.of(text.getBytes(ISO_8859_1), random), ISO_8859_1);
    }

    @Property(seed = "2")
    void aQuotedKeyMeansTheSameInAHeaderAndInAPath(
            @ForAll @CharRange(from = ' ', to = '~') @StringLength(min = 1, max = 255) String key) {
        String quoted = "\"" + key.replace("\\", "\\\\").replace("\"", "\\\"") + "\"";
        answer(Call.checkout(quoted));
        assertThat(attempts.getFirst().request().getKey()).isEqualTo(key);

        answer(Call.of("GET", "/v1/keys/" + URLEncoder.encode(quoted, UTF_8).replace("+", "%20"))
                .as("shopper:a"));
        assertThat(attempts.getFirst().request().getKey()).isEqualTo(key);
    }

    @Property(seed = "4")
    void timesReadBackAsTheyWere(@ForAll List<@LongRange(max = 4_000_000_000_000L) Long> times) {
        Timestamps timestamps = new Timestamps();
        for (long time : times) {
            assertThat(Instant.parse(new String(timestamps.format(time), UTF_8)))
                    .isEqualTo(Instant.ofEpochMilli(time));
        }
    }

    @Property(seed = "3")
    void numbersNeverWrap(@ForAll @NumericChars @StringLength(min = 1, max = 25) String digits) {
        assertThat(Texts.wholeNumber(digits))
                .isEqualTo(new BigInteger(digits)
                        .min(BigInteger.valueOf(Long.MAX_VALUE))
                        .longValueExact());
    }
}
