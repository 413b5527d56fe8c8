package dev.tallowpay.gateway.oidc;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import dev.tallowpay.gateway.auth.TokenMint;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.Http2Wire;
import dev.tallowpay.gateway.kit.Wire;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Checkouts on a real cluster with each kind of token, alone and beside floods of bad ones. Run it with bench/sign-in/run. */
public final class SignInBenchmark {
    private static final int LANES = 16;
    private static final int CHECKOUTS = 2_000;
    private static final long PERIOD_NANOS = 2_000_000;
    private static final int FLOOD_CONNECTIONS = 4;
    private static final int FLOOD_BATCH = 500;
    private static final long FLOOD_PERIOD_NANOS = 100_000_000;

    private record Sample(int status, long nanos) {}

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Provider provider;
    private final URI url;
    private final long pid;

    private SignInBenchmark(Provider provider, JsonNode gateway) {
        this.provider = provider;
        this.url = URI.create(gateway.path("url").asText());
        this.pid = gateway.path("pid").asLong();
    }

    /** Takes an empty folder. */
    public static void main(String[] args) throws Exception {
        Path dir = Path.of(args[0], "cluster");
        JWK rsa = new RSAKeyGenerator(2_048).keyID("rsa").generate();
        JWK ec = new ECKeyGenerator(Curve.P_256).keyID("ec").generate();
        try (Provider provider = new Provider("https://login.example/", rsa, ec)) {
            Path topology =
                    Files.writeString(dir.resolveSibling("t.yaml"), """
                    {gateway: 1, pricing: 1, ledger: 1, store: 3, opening_credit: 100000000,
                     issuers: [{issuer: "%s", jwks_url: "%s", audience: shoppers, role: shopper}]}
                    """.formatted(provider.issuer, provider.url()));
            tallowpay("up", "--dir", dir.toString(), "--topology", topology.toString());
            JsonNode nodes = new ObjectMapper()
                    .readTree(dir.resolve("cluster.json").toFile())
                    .path("nodes");
            var benchmark = new SignInBenchmark(provider, nodes.path(0));
            try {
                benchmark.run(new TokenMint(Files.readAllBytes(dir.resolve("token.key"))), rsa, ec);
            } finally {
                benchmark.threads.shutdownNow();
                tallowpay("down", "--dir", dir.toString());
            }
        }
    }

    private void run(TokenMint mint, JWK rsa, JWK ec) throws Exception {
        Instant expiry = Instant.now().plusSeconds(3_600);
        try (Wire wire = connect()) {
            Call price = Call.of("PUT", "/v1/products/a").key("p").body("{\"price\": 1299}");
            wire.call(bearing(price, mint.mint("merchant:m1", expiry)));
        }
        List<String> own = tokens(() -> mint.mint("shopper:" + UUID.randomUUID(), expiry));
        List<String> forged = signed(new ECKeyGenerator(Curve.P_256).keyID("ec").generate());
        List<String> unknown =
                signed(new ECKeyGenerator(Curve.P_256).keyID("other").generate());
        for (int round = 0; round < 4; round++) {
            System.out.println(round == 0 ? "Warming up" : "Round " + round);
            List<String> rs256 = signed(rsa);
            List<String> es256 = signed(ec);
            measure("HS256", own, List.of());
            measure("RS256, first", rs256, List.of());
            measure("ES256, first", es256, List.of());
            measure("ES256, cached", es256, List.of());
            measure("ES256, cached, beside forgeries", es256, forged);
            measure("ES256, first, beside forgeries", signed(ec), forged);
            measure("ES256, first, beside unknown keys", signed(ec), unknown);
        }
    }

    private void measure(String name, List<String> tokens, List<String> bad) throws Exception {
        AtomicBoolean flooding = new AtomicBoolean(!bad.isEmpty());
        LongAdder refused = new LongAdder();
        List<Future<Boolean>> floods = Stream.generate(() -> threads.submit(() -> flood(bad, flooding, refused)))
                .limit(FLOOD_CONNECTIONS)
                .toList();
        int fetches = provider.fetches.get();
        long cpu = gatewayCpuNanos();
        long began = System.nanoTime();
        List<Callable<List<Sample>>> lanes = new ArrayList<>();
        for (int lane = 0; lane < LANES; lane++) {
            int first = lane;
            lanes.add(() -> shop(tokens, first, began));
        }
        List<Sample> samples = new ArrayList<>();
        for (Future<List<Sample>> lane : threads.invokeAll(lanes)) {
            samples.addAll(lane.get());
        }
        double seconds = (System.nanoTime() - began) / 1e9;
        long[] nanos = samples.stream().mapToLong(Sample::nanos).sorted().toArray();
        System.out.printf(
                Locale.ROOT,
                "%-34s %s  p50 %.1f ms  p99 %.1f ms  gateway %.2f cores  %.0f bad/s  %s fetches%n",
                name,
                samples.stream().collect(groupingBy(Sample::status, counting())),
                nanos[nanos.length / 2] / 1e6,
                nanos[nanos.length * 99 / 100] / 1e6,
                (gatewayCpuNanos() - cpu) / 1e9 / seconds,
                refused.sum() / seconds,
                provider.fetches.get() - fetches);
        flooding.set(false);
        for (Future<Boolean> flood : floods) {
            flood.get();
        }
    }

    /** Latency counts from when a checkout was due. */
    private List<Sample> shop(List<String> tokens, int first, long began) throws IOException {
        List<Sample> samples = new ArrayList<>();
        try (Wire wire = connect()) {
            for (int i = first; i < tokens.size(); i += LANES) {
                Call call = bearing(Call.checkout(UUID.randomUUID().toString()), tokens.get(i));
                long due = began + i * PERIOD_NANOS;
                LockSupport.parkNanos(due - System.nanoTime());
                samples.add(new Sample(wire.call(call).status(), System.nanoTime() - due));
            }
        }
        return samples;
    }

    /** It does not wait for its answers, so it keeps its rate. */
    private boolean flood(List<String> bad, AtomicBoolean flooding, LongAdder refused) throws Exception {
        List<Call> calls = bad.stream()
                .limit(FLOOD_BATCH)
                .map(token -> bearing(Call.of("GET", "/v1/account"), token))
                .toList();
        try (Wire wire = connect()) {
            Future<?> reader = threads.submit(() -> {
                while (true) {
                    wire.skipAnswer();
                    refused.increment();
                }
            });
            for (long due = System.nanoTime(); flooding.get(); due += FLOOD_PERIOD_NANOS) {
                ByteArrayOutputStream batch = new ByteArrayOutputStream();
                for (Call call : calls) {
                    batch.write(wire.encode(call));
                }
                LockSupport.parkNanos(due - System.nanoTime());
                wire.write(batch.toByteArray());
            }
            return reader.cancel(true);
        }
    }

    private List<String> signed(JWK key) {
        return tokens(() -> {
            try {
                return provider.token(key, UUID.randomUUID().toString());
            } catch (JOSEException e) {
                throw new IllegalStateException(e);
            }
        });
    }

    private static List<String> tokens(Supplier<String> next) {
        return Stream.generate(next).limit(CHECKOUTS).toList();
    }

    private static Call bearing(Call call, String token) {
        return call.set("authorization", "Bearer " + token);
    }

    private Wire connect() throws IOException {
        return new Http2Wire(new Socket(url.getHost(), url.getPort()), false);
    }

    private long gatewayCpuNanos() {
        return ProcessHandle.of(pid)
                .orElseThrow()
                .info()
                .totalCpuDuration()
                .orElseThrow()
                .toNanos();
    }

    private static void tallowpay(String... arguments) throws IOException, InterruptedException {
        List<String> command =
                Stream.concat(Stream.of("./tallowpay"), Stream.of(arguments)).toList();
        if (new ProcessBuilder(command).inheritIO().start().waitFor() != 0) {
            throw new IOException(command + " failed");
        }
    }
}
