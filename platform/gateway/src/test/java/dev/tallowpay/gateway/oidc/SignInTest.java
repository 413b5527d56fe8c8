package dev.tallowpay.gateway.oidc;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.crypto.opts.AllowWeakRSAKey;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import dev.tallowpay.domain.Response;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.gateway.auth.Issuer;
import dev.tallowpay.gateway.auth.Issuer.Role;
import dev.tallowpay.gateway.kit.Answer;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.Expiring;
import dev.tallowpay.gateway.kit.HeldEdge;
import dev.tallowpay.gateway.kit.Http2Wire;
import dev.tallowpay.gateway.kit.Protocol;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.gateway.kit.Wire;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.api.v4.Account;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A real gateway and a provider on loopback. The edge notes who called, and applies everything. */
@Timeout(60)
class SignInTest {
    private static final RSAKey RSA = rsa(2_048, "rsa");
    private static final ECKey EC = ec("ec");
    private static final Duration PAUSE = Duration.ofMillis(800);

    private final List<String> submitted = new CopyOnWriteArrayList<>();
    private final AtomicLong lastArrivedAt = new AtomicLong();
    private final AtomicLong skippedNanos = new AtomicLong();
    private final AtomicLong skippedWallSeconds = new AtomicLong();

    @AutoClose
    private final Provider provider = new Provider("https://login.example/", RSA, EC);

    @TempDir
    Path dir;

    private @Nullable TestGateway gateway;
    private @Nullable SignIn signIn;

    @AfterEach
    void stop() {
        if (gateway != null) {
            gateway.close();
            requireNonNull(signIn).close();
        }
    }

    @ParameterizedTest
    @EnumSource
    void bothAlgorithmsMakeTheAccountThatTheManualNames(Protocol protocol) throws Exception {
        start();
        try (Wire wire = wire(protocol)) {
            for (String token : List.of(provider.token(RSA, "auth0|abc"), provider.token(EC, "auth0|abc"))) {
                assertThat(wire.call(checkout(token)).status()).isEqualTo(201);
                assertThat(wire.call(checkout(token)).status()).isEqualTo(201);
            }
            assertThat(submitted).containsOnly("shopper:oidc-25e2e0e06c3def245e855ce03f10cbb6");
            assertThat(wire.call(Call.checkout("own")).status()).isEqualTo(201);
        }
    }

    @Test
    void noTwoPeopleShareAnAccountAndNoneChoosesItsRole() throws Exception {
        try (Provider other = new Provider("https://login.example/a", EC)) {
            start(provider.as(Role.SHOPPER), other.as(Role.SHOPPER));
            for (String sub :
                    List.of("ann", "Ann", "ann ", "aann", "operator:o", "é", "e\u0301", "\n", "x".repeat(999))) {
                assertThat(send(provider.token(EC, sub)).status()).isEqualTo(201);
                assertThat(send(other.token(EC, sub)).status()).isEqualTo(201);
            }
            assertThat(submitted).doesNotHaveDuplicates().allMatch(id -> id.matches("shopper:oidc-[0-9a-f]{32}"));
        }
    }

    @Test
    void theAudienceDecidesTheRoleAndAnIssuersKeysSignOnlyForIt() throws Exception {
        try (Provider staff = new Provider("https://staff.example", ec("ec"))) {
            start(provider.as(Role.SHOPPER), provider.as(Role.MERCHANT), staff.as(Role.OPERATOR));

            assertThat(send(with(claims -> claims.put("aud", "merchants"))).code())
                    .isEqualTo("forbidden");
            assertThat(send(with(claims -> claims.put("aud", List.of("x", "shoppers"))))
                            .status())
                    .isEqualTo(201);
            assertInvalid(with(claims -> claims.put("aud", List.of("merchants", "shoppers"))));
            assertInvalid(with(claims -> claims.put("aud", "operators")));
            assertInvalid(with(claims -> claims.putAll(Map.of("aud", "operators", "iss", staff.issuer))));
        }
    }

    @Test
    void aProviderThatMovesKeepsItsAccountsByTheirNamespace() throws Exception {
        start(provider.as(Role.SHOPPER), new Issuer("new", provider.url(), "shoppers", Role.SHOPPER, provider.issuer));
        send(with(_ -> {}));
        send(with(claims -> claims.put("iss", "new")));

        assertThat(submitted).hasSize(2).containsOnly(submitted.getFirst());
    }

    @Test
    void aScopeOfReadStopsWritesHoweverItIsWritten() throws Exception {
        start();
        for (String name : List.of("scope", "scp")) {
            for (Object scopes : List.of("read", "openid read", List.of("read"), List.of("openid", "read"))) {
                assertThat(send(with(claims -> claims.put(name, scopes))).code())
                        .isEqualTo("forbidden");
            }
            for (Object scopes : List.of("openid", "read write", List.of("write", "read"))) {
                assertThat(send(with(claims -> claims.put(name, scopes))).status())
                        .isEqualTo(201);
            }
            for (Object scopes : List.of(7, Map.of("read", true), List.of("read", 7))) {
                assertInvalid(with(claims -> claims.put(name, scopes)));
            }
        }
    }

    @Test
    void badClaimsAreRejected() throws Exception {
        start();
        for (String claim : List.of("iss", "aud", "sub", "exp")) {
            assertInvalid(with(claims -> claims.remove(claim)));
            assertInvalid(with(claims -> claims.put(claim, "")));
            assertInvalid(with(claims -> claims.put(claim, Map.of())));
        }
        assertInvalid(with(claims -> claims.put("iss", "https://login.example")));
        assertInvalid(with(claims -> claims.put("sub", 7)));
        assertInvalid(with(claims -> claims.put("iat", "7")));
        assertInvalid(with(claims -> claims.put("jti", 7)));
        assertInvalid(with(claims -> claims.put("sub", "a\ufffd")));
        assertInvalid(with(claims -> claims.put("nbf", Instant.now().getEpochSecond() + 600)));
        String halfAPair = new Payload(provider.claims("HALF")).toString().replace("HALF", "\\ud800");
        assertInvalid(Provider.sign(EC, Provider.header(EC), new Payload(halfAPair)));
        assertThat(send(with(claims -> claims.put("exp", 1))).code()).isEqualTo("expired_token");
        assertThat(submitted).isEmpty();
    }

    @Test
    void timesBeyondTheRangeOfMillisecondsKeepTheirSign() throws Exception {
        start();
        for (Number future : List.<Number>of(Long.MAX_VALUE / 1_000 + 1, Long.MAX_VALUE, 1e300)) {
            assertThat(send(with(claims -> claims.put("exp", future))).status()).isEqualTo(201);
            assertInvalid(with(claims -> claims.put("nbf", future)));
        }
        for (Number past : List.<Number>of(Long.MIN_VALUE / 1_000 - 1, Long.MIN_VALUE, -1e300)) {
            assertThat(send(with(claims -> claims.put("exp", past))).code()).isEqualTo("expired_token");
            assertThat(send(with(claims -> claims.put("nbf", past))).status()).isEqualTo(201);
        }
    }

    @Test
    void aTokenHasNoSayInHowItIsVerified() throws Exception {
        start();
        Payload claims = new Payload(provider.claims("ann"));
        ECKey stranger = ec("ec");
        JWK publicAsSecret = new OctetSequenceKey.Builder(RSA.toPublicKey().getEncoded()).build();
        for (JWSAlgorithm mac : List.of(JWSAlgorithm.HS256, JWSAlgorithm.HS512)) {
            assertInvalid(Provider.sign(publicAsSecret, new JWSHeader.Builder(mac).keyID("rsa"), claims));
        }
        for (String header : List.of("{\"alg\":\"none\"}", "null", "[".repeat(4_000))) {
            assertInvalid(Base64URL.encode(header) + "." + claims.toBase64URL() + ".");
        }
        assertInvalid(Provider.sign(RSA, new JWSHeader.Builder(JWSAlgorithm.PS256).keyID("rsa"), claims));
        assertInvalid(Provider.sign(EC, Provider.header(EC).keyID("rsa"), claims));
        assertInvalid(Provider.sign(EC, Provider.header(EC).criticalParams(Set.of("b64")), claims));
        assertInvalid(Provider.sign(EC, Provider.header(EC).type(new JOSEObjectType("logout+jwt")), claims));
        assertInvalid(provider.token(EC, "ann") + "=");
        try (Provider own = new Provider("", stranger)) {
            assertInvalid(Provider.sign(
                    stranger,
                    Provider.header(stranger).jwk(stranger.toPublicJWK()).jwkURL(own.url()),
                    claims));
            assertThat(own.fetches).hasValue(0);
        }
        assertThat(submitted).isEmpty();
    }

    @Test
    void unfitKeysAreLeftOutAndSpoilNoOthers() throws Exception {
        RSAKey weak = rsa(1_024, "weak");
        ECKey forEncryption = ec("enc");
        provider.publish(
                weak, new ECKey.Builder(forEncryption).keyUse(KeyUse.ENCRYPTION).build(), EC);
        provider.body = provider.body.replace("[", "[null, 7, {\"kty\": \"RSA\"}, {\"kty\": \"new\"}, ");
        start();
        JWSObject weaklySigned = new JWSObject(Provider.header(weak).build(), new Payload(provider.claims("ann")));
        weaklySigned.sign(new RSASSASigner(weak.toPrivateKey(), Set.of(AllowWeakRSAKey.getInstance())));

        assertInvalid(weaklySigned.serialize());
        assertInvalid(provider.token(forEncryption, "ann"));
        assertThat(send(provider.token(EC, "ann")).status()).isEqualTo(201);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ["verify", "connect"] | 201
            []                    | 201
            ["connect"]           | 401
            "verify"              | 401
            """)
    void aKeyThatListsOperationsMustListVerifyAndMayListAnyOther(String operations, int status) throws Exception {
        provider.body = provider.body.replace("\"kty\"", "\"use\": \"sig\", \"key_ops\": " + operations + ", \"kty\"");
        start();

        assertThat(send(provider.token(EC, "ann")).status()).isEqualTo(status);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "exp": "2099-01-01T00:00:00Z" | 201
            "iat": "1700000000"           | 201
            "x5c": ["?"]                  | 201
            "revoked": false              | 201
            "revoked": true               | 401
            "revoked": "2020-01-01"       | 401
            "revoked": {"revoked_at": 1}  | 401
            """)
    void ofAKeysFurtherMembersOnlyARevocationCounts(String member, int status) throws Exception {
        provider.body = provider.body.replace("\"kty\"", member + ", \"kty\"");
        start();

        assertThat(send(provider.token(EC, "ann")).status()).isEqualTo(status);
    }

    @Test
    void everyKeyOfASharedKidIsTriedAndKeysOfAnotherTypeTakeNoTurn() throws Exception {
        provider.publish(ec("ec"), ec("ec"), ec("ec"), ec("ec"), EC, RSA);
        start();
        String unnamed = Provider.sign(RSA, Provider.header(RSA).keyID(null), new Payload(provider.claims("ann")));

        assertThat(List.of(send(provider.token(EC, "ann")), send(unnamed)))
                .map(Answer::status)
                .containsOnly(201);
    }

    @Test
    void aCachedTokenEndsAtItsExp() throws Exception {
        start();
        String token = provider.token(EC, "ann");
        assertThat(send(token).status()).isEqualTo(201);

        skippedWallSeconds.set(3_601);

        assertThat(send(token).code()).isEqualTo("expired_token");
    }

    @Test
    void aNewKeyWorksAtOnceAndAWithdrawnOneEndsItsCachedTokens() throws Exception {
        start();
        String old = provider.token(RSA, "ann");
        assertThat(send(old).status()).isEqualTo(201);

        ECKey next = ec("next");
        provider.publish(next);

        assertThat(send(provider.token(next, "ann")).status()).isEqualTo(201);
        assertInvalid(old);
    }

    @Test
    void aReadIsWithheldIfItsTokensKeyIsWithdrawnMeanwhile() throws Exception {
        HeldEdge edge = new HeldEdge();
        gateway = new TestGateway(edge, clock -> signIn(clock, provider.as(Role.SHOPPER)), List.of());
        String old = provider.token(RSA, "ann");
        try (Wire wire = wire(Protocol.HTTP_2)) {
            wire.send(Call.of("GET", "/v1/account")
                    .set("authorization", "Bearer " + old)
                    .set("deadline-ms", "30000"));
            HeldEdge.Held read = edge.next();
            provider.publish(EC);
            assertInvalid(provider.token(ec("unknown"), "bo"));

            Response account = Response.newBuilder()
                    .setAccount(Account.getDefaultInstance())
                    .build();
            read.answer(gateway, new Verdict(Reply.Answer.of(account), 0, null));

            assertThat(wire.read().code()).isEqualTo("invalid_token");
        }
    }

    @Test
    void aKeyThatOneFetchLackedWorksAsSoonAsItIsListedAgain() throws Exception {
        start();
        String token = provider.token(RSA, "ann");
        assertThat(send(token).status()).isEqualTo(201);
        provider.publish();
        assertInvalid(provider.token(ec("unknown"), "ann"));

        provider.publish(RSA);

        assertThat(send(token).status()).isEqualTo(201);
    }

    @Test
    void aWithdrawalIsNoticedUnasked() throws Exception {
        start();
        String token = provider.token(RSA, "ann");
        assertThat(send(token).status()).isEqualTo(201);

        provider.publish(EC);
        skippedNanos.set(KeySet.REFRESH.toNanos());

        while (send(token).status() == 201) {
            Thread.sleep(20);
        }
        skippedNanos.set(0);
        assertInvalid(token);
    }

    @Test
    void aProviderWithOneUnnamedKeyCanRotateIt() throws Exception {
        ECKey first = ec(null);
        ECKey second = ec(null);
        provider.publish(first);
        start();
        assertThat(send(provider.token(first, "ann")).status()).isEqualTo(201);

        provider.publish(second);

        assertThat(send(provider.token(second, "ann")).status()).isEqualTo(201);
    }

    @Test
    void knownKeysServeWhileTheProviderFailsAndAcrossARestart() throws Exception {
        start();
        assertThat(send(provider.token(EC, "ann")).status()).isEqualTo(201);
        String good = provider.body;
        List<Runnable> failures = List.of(
                () -> provider.status = 500,
                () -> provider.status = 302,
                () -> provider.body = "<html>",
                () -> provider.body = "null",
                () -> provider.body = good + " ".repeat(1 << 20),
                provider::close);
        for (Runnable failure : failures) {
            stop();
            provider.status = 200;
            failure.run();
            start();

            try (Wire wire = wire(Protocol.HTTP_2)) {
                Call unknownKey = checkout(provider.token(ec("unknown"), "ann"));
                assertRefused(wire.call(unknownKey.set("deadline-ms", "3000")), "unavailable", "expired");
            }
            assertThat(send(provider.token(RSA, "bob")).status()).isEqualTo(201);
        }
    }

    @Test
    void aRestartDoesNotTrustKeysThatNoFetchHasShownForAnHour() throws Exception {
        String lasting = with(claims -> claims.put("exp", Long.MAX_VALUE));
        start();
        assertThat(send(lasting).status()).isEqualTo(201);
        stop();

        provider.status = 500;
        skippedWallSeconds.set(3_601);
        start();

        try (Wire wire = wire(Protocol.HTTP_2)) {
            assertRefused(wire.call(checkout(lasting).set("deadline-ms", "3000")), "unavailable", "expired");
        }
    }

    @Test
    void aPageWhoseTokenCannotBeCheckedIsPromisedNothing() throws Exception {
        provider.status = 500;
        start();

        try (Wire wire = wire(Protocol.HTTP_2)) {
            Call call = checkout(provider.token(EC, "ann")).set("origin", "https://shop.example");

            assertThat(wire.call(call.set("deadline-ms", "3000")).headers())
                    .containsEntry("outcome", "unknown")
                    .containsKey("retry-after");
        }
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aRequestThatCannotOutwaitItsKeyGetsATicket() throws Exception {
        provider.status = 500;
        try (var pricing = TestGateway.pricing((_, _) -> {})) {
            gateway = TestGateway.inFrontOf(pricing, clock -> signIn(clock, provider.as(Role.SHOPPER)));

            try (Wire wire = wire(Protocol.HTTP_2)) {
                Answer answer;
                // On a slow machine, the first may expire before the fetch has failed.
                do {
                    answer = wire.call(checkout(provider.token(EC, "ann"))
                            .set("deadline-ms", "2000")
                            .set("attempt", "1"));
                } while ("expired".equals(answer.code()));

                assertRefused(answer, "unavailable");
                assertThat(answer.headers()).containsKey("retry-ticket");
            }
        }
    }

    @Test
    void aSilentProviderHoldsUpNobodyElseAndAnExpiredWaiterStartsNothing() throws Exception {
        start();
        assertThat(send(provider.token(EC, "ann")).status()).isEqualTo(201);
        ECKey next = ec("next");
        provider.gate = new CompletableFuture<>();
        provider.publish(EC, next);

        try (Wire wire = wire(Protocol.HTTP_2)) {
            assertRefused(
                    wire.call(checkout(provider.token(next, "late")).set("deadline-ms", "100")),
                    "expired",
                    "unavailable");
            assertThat(wire.call(checkout(provider.token(EC, "bob"))).status()).isEqualTo(201);
            provider.gate.complete(null);
            assertThat(wire.call(checkout(provider.token(next, "cy"))).status()).isEqualTo(201);
        }
        assertThat(submitted).hasSize(3);
    }

    @Test
    void theEdgeSeesHowLongARequestWaitedForKeys() throws Exception {
        provider.gate = new CompletableFuture<>();
        Call call = checkout(provider.token(EC, "ann"));
        start();
        try (Http2Wire wire = new Http2Wire(requireNonNull(gateway).socket(), true)) {
            wire.send(call);
            // Tokens are checked in order, so the first is waiting once this one is rejected.
            assertThat(wire.call(checkout("x")).status()).isEqualTo(401);
            long releasedAt = requireNonNull(gateway).loop().nanos();
            provider.gate.complete(null);

            assertThat(wire.read().status()).isEqualTo(201);
            assertThat(lastArrivedAt.get()).isLessThan(releasedAt);
        }
    }

    @ParameterizedTest
    @CsvSource({"10000", "30000"})
    void theEdgeSeesHowLongANewTokenLayUnread(String deadlineMillis) throws Exception {
        Call call = checkout(provider.token(EC, "new")).set("deadline-ms", deadlineMillis);

        assertThat(sendDuringAPause(List.of(call))).containsExactly(201);
        long now = requireNonNull(gateway).onLoop(gateway.loop()::nanos);
        assertThat(Duration.ofNanos(now - lastArrivedAt.get())).isGreaterThan(PAUSE.dividedBy(2));
    }

    @Test
    void moreNewTokensOutwaitAPauseThanTheCheckersQueueHolds() throws Exception {
        List<Call> calls = new ArrayList<>();
        for (int i = 0; i < 2_000; i++) {
            calls.add(checkout(provider.token(EC, "new" + i)));
        }

        assertThat(sendDuringAPause(calls)).containsExactly(201);
    }

    /** Returns the statuses. The provider's keys are known by then. */
    private Set<Integer> sendDuringAPause(List<Call> calls) throws Exception {
        start();
        try (Http2Wire wire = new Http2Wire(requireNonNull(gateway).socket(), true)) {
            assertThat(wire.call(checkout(provider.token(EC, "ann"))).status()).isEqualTo(201);
            Runnable thaw = gateway.freeze();
            wire.send(calls.getFirst());
            // The rest may not fit into the socket.
            CompletableFuture.delayedExecutor(PAUSE.toMillis(), TimeUnit.MILLISECONDS)
                    .execute(thaw);
            for (Call call : calls.subList(1, calls.size())) {
                wire.send(call);
            }
            Set<Integer> statuses = new HashSet<>();
            for (int i = 0; i < calls.size(); i++) {
                statuses.add(wire.read().status());
            }
            return statuses;
        }
    }

    @Test
    void unknownKeysCauseFewFetches() throws Exception {
        long began = System.nanoTime();
        start();
        List<Answer> answers = new ArrayList<>();
        try (Wire wire = wire(Protocol.HTTP_2)) {
            for (int i = 0; i < 200; i++) {
                String token = Provider.sign(EC, Provider.header(EC).keyID("k" + i), new Payload(provider.claims("a")));
                answers.add(wire.call(checkout(token).set("deadline-ms", "200")));
            }
        }
        int fetches = provider.fetches.get();

        assertThat((long) fetches)
                .isLessThanOrEqualTo(KeySet.BURST
                        + Duration.ofNanos(System.nanoTime() - began).dividedBy(KeySet.GAP));
        assertThat(answers)
                .filteredOn(answer -> answer.status() != 401)
                .isNotEmpty()
                .allSatisfy(answer -> assertRefused(answer, "unavailable", "expired"));
    }

    @Test
    void aTokenThatExpiresWhileItsReadWaitsIsShownNothing() throws Exception {
        var edge = new HeldEdge();
        gateway = new TestGateway(edge, clock -> signIn(clock, provider.as(Role.SHOPPER)), List.of());
        Call read = Call.of("GET", "/v1/cart").set("deadline-ms", "25000");
        try (var waiting = Expiring.send(
                gateway, edge, read, expiry -> with(claims -> claims.put("exp", expiry.getEpochSecond())))) {
            waiting.awaitExpiry();
            waiting.held().answer(gateway, TestGateway.receipt("o", 1));

            assertThat(waiting.wire().read().code()).isEqualTo("expired_token");
        }
    }

    private void start() {
        start(provider.as(Role.SHOPPER));
    }

    private void start(Issuer... issuers) {
        gateway = new TestGateway(
                (attempt, done) -> {
                    lastArrivedAt.set(attempt.head().arrivedAt());
                    submitted.add(attempt.request().getCaller());
                    done.accept(TestGateway.receipt(attempt));
                },
                clock -> signIn(clock, issuers),
                List.of());
    }

    private SignIn signIn(Clock clock, Issuer... issuers) {
        signIn = new SignIn(
                List.of(issuers),
                0,
                dir,
                () -> clock.nanos() + skippedNanos.get(),
                () -> Instant.now().plusSeconds(skippedWallSeconds.get()));
        return signIn;
    }

    private String with(Consumer<Map<String, Object>> change) throws JOSEException {
        Map<String, Object> claims = provider.claims("ann");
        change.accept(claims);
        return Provider.sign(EC, Provider.header(EC), new Payload(claims));
    }

    private Wire wire(Protocol protocol) throws IOException {
        return protocol.over(requireNonNull(gateway).socket());
    }

    private Answer send(String token) throws IOException {
        try (Wire wire = wire(Protocol.HTTP_2)) {
            return wire.call(checkout(token));
        }
    }

    private static Call checkout(String token) {
        return Call.checkout("k").set("authorization", "Bearer " + token).set("deadline-ms", "25000");
    }

    private void assertInvalid(String token) throws IOException {
        Answer answer = send(token);
        assertThat(answer.code()).as(token).isEqualTo("invalid_token");
        assertThat(answer.headers()).containsEntry("outcome", "refused").containsKey("www-authenticate");
    }

    private static void assertRefused(Answer answer, String... codes) {
        assertThat(answer.code()).isIn(List.of(codes));
        assertThat(answer.headers()).containsEntry("outcome", "refused").containsKeys("retry-after", "retry-after-ms");
    }

    private static RSAKey rsa(int bits, String id) {
        try {
            return new RSAKeyGenerator(bits, true).keyID(id).generate();
        } catch (JOSEException e) {
            throw new IllegalStateException(e);
        }
    }

    private static ECKey ec(@Nullable String id) {
        try {
            return new ECKeyGenerator(Curve.P_256).keyID(id).generate();
        } catch (JOSEException e) {
            throw new IllegalStateException(e);
        }
    }
}
