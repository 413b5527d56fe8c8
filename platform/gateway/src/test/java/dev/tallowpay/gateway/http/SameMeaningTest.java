package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.KeyState;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.Head;
import dev.tallowpay.gateway.kit.Answer;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.Protocol;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.gateway.kit.Wire;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Sends each of many oddly spelled requests over both protocols, and compares what the gateway made of it. */
class SameMeaningTest {
    private static final int REQUESTS = 4_000;

    /** Without line feeds, and the colon of a name, which HTTP/1.1 has no way to carry. */
    private static final List<String> ODDITIES = List.of(
            " ",
            " ",
            "  ",
            "\t",
            " \t",
            "\0",
            "\1",
            "\13",
            "\f",
            "\r",
            "\37",
            "\177",
            "\205",
            "\240",
            "\303\251",
            "\"",
            ",",
            ";",
            "%20",
            "%",
            "#",
            "?",
            "/",
            "+",
            "0",
            "x".repeat(7_700),
            "x".repeat(8_200));

    private static final List<Call> SEEDS = List.of(
            Call.checkout("order-7"),
            Call.checkout("\"order-7\""),
            Call.of("PUT", "/v1/products/tea").as("merchant:m").key("k").body("{\"price\":1}"),
            Call.of("POST", "/v1/keys/order-7/close").as("shopper:ann"),
            Call.of("GET", "/v1/events?after=10&limit=5").as("merchant:m"));

    private static final List<Map.Entry<String, String>> HEADERS = List.of(
            Map.entry("x-request-id", "r1"),
            Map.entry("deadline-ms", "1500"),
            Map.entry("attempt", "2"),
            Map.entry("patience-ms", "9000"),
            Map.entry("retry-ticket", "t"),
            Map.entry("content-encoding", "identity"),
            Map.entry("if-none-match", "\"v\""),
            Map.entry("user-agent", "shop"));

    private final AtomicReference<List<Object>> submitted = new AtomicReference<>(List.of());

    @AutoClose
    private final TestGateway gateway = new TestGateway((attempt, done) -> {
        submitted.set(meaningOf(attempt));
        done.accept(
                attempt.request().hasLookUpKey()
                        ? TestGateway.answer(Response.newBuilder().setKeyState(KeyState.KEY_STATE_OPEN))
                        : TestGateway.receipt(attempt));
    });

    @Test
    void aRequestMeansTheSameOverBothProtocols() throws IOException {
        Set<Object> statuses = new HashSet<>();
        for (int seed = 0; seed < REQUESTS; seed++) {
            Call call = draw(new Random(seed * 0x9E3779B97F4A7C15L));

            List<Object> overHttp1 = outcomeOf(call, Protocol.HTTP_1);

            assertThat(outcomeOf(call, Protocol.HTTP_2))
                    .as("seed %d: %s %s", seed, call, call.headers())
                    .isEqualTo(overHttp1);
            statuses.add(overHttp1.getFirst());
        }
        assertThat(statuses).contains(201, 400, 401, 404, 414, 415, 431);
    }

    private static Call draw(Random random) {
        Call call = SEEDS.get(random.nextInt(SEEDS.size()));
        for (Map.Entry<String, String> header : HEADERS) {
            call = call.add(header.getKey(), header.getValue());
        }
        Map.Entry<String, String> header =
                call.headers().get(random.nextInt(call.headers().size()));
        call = call.add("content-length", Integer.toString(call.body().length));
        return switch (random.nextInt(8)) {
            case 0, 1 -> {
                // White space at either end of a target is, in HTTP/1.1, a wider gap between the parts of its line.
                String inner = call.target().substring(1, call.target().length() - 1);
                yield new Call(
                        call.method(), call.target().replace(inner, odd(inner, random)), call.headers(), call.body());
            }
            case 2 -> call.add(header.getKey(), odd(header.getValue(), random));
            case 3 -> call.add("x" + odd("-other", random), "1");
            default -> call.set(header.getKey(), odd(header.getValue(), random));
        };
    }

    private static String odd(String text, Random random) {
        int at = switch (random.nextInt(3)) {
            case 0 -> 0;
            case 1 -> text.length();
            default -> random.nextInt(text.length());
        };
        return text.substring(0, at) + ODDITIES.get(random.nextInt(ODDITIES.size())) + text.substring(at);
    }

    private List<Object> outcomeOf(Call call, Protocol protocol) throws IOException {
        submitted.set(List.of());
        try (Wire wire = protocol.over(gateway.socket())) {
            // Or thousands of ports would wait out their connections.
            wire.socket.setSoLinger(true, 0);
            Answer answer = wire.call(protocol == Protocol.HTTP_1 ? call.without("content-length") : call);
            return List.of(answer.status(), answer.code(), submitted.get());
        }
    }

    private static List<Object> meaningOf(Attempt attempt) {
        Head head = attempt.head();
        Request request = attempt.request();
        return List.of(request, head.intention(), head.number(), head.patienceNanos(), String.valueOf(head.ticket()));
    }
}
