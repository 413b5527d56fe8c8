package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.domain.TokenChecks.Finding;
import dev.tallowpay.rpc.Reply;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One link is cut or one node frozen, around a revocation and a key's retirement. */
class WarrantFaultsTest extends Till {
    private static final Duration PROMISE = Duration.ofSeconds(2);

    private final List<TokenGate> gateways = List.of(new TokenGate(world, 0), new TokenGate(world, 1));
    private final List<String> victims = List.of(shopper, world.subjectOn(1, "shopper:s"));
    private final List<String> bystanders = List.of(world.subjectOn(0, "shopper:b"), world.subjectOn(1, "shopper:b"));
    private final String till = world.subjectOn(1, "operator:till");
    private final long earlierS = nowS();

    WarrantFaultsTest() throws IOException {}

    static Stream<String> faults() {
        List<String> links =
                List.of("gateway-0 pricing-0", "gateway-1 pricing-1", "pricing-1 pricing-0", "pricing-0 pricing-1");
        Stream<String> inner = Stream.of("pricing ledger", "pricing store", "ledger store")
                .flatMap(tiers -> Stream.of("-0 ", "-1 ").map(index -> tiers.replace(" ", index)))
                .flatMap(link -> Stream.of(link + "-0", link + "-1"));
        Stream<String> nodes =
                Stream.of("gateway", "pricing", "ledger", "store").flatMap(tier -> Stream.of(tier + "-0", tier + "-1"));
        return Stream.of(links.stream(), inner, nodes).flatMap(each -> each);
    }

    @ParameterizedTest
    @MethodSource("faults")
    void nothingThatHasEndedTakesEffect(String fault) {
        List<Host> hosts = Stream.of(fault.split(" ")).map(this::host).toList();
        if (hosts.size() == 1) {
            hosts.getFirst().freeze();
        } else {
            world.network.cut.add(hosts);
        }
        world.time.pass(Duration.ofSeconds(3));
        List<String> revoked = Stream.concat(victims.stream(), Stream.of(till))
                .filter(subject -> isAnswered(revocation(subject)))
                .toList();
        world.shards.forEach(shard -> shard.retireKeysBefore(KEY + 1));
        world.time.pass(PROMISE);

        if (!fault.matches("store-.")) {
            assertThat(revoked).hasSize(3);
            assertThat(bystanders).allMatch(subject -> isAnswered(offer(subject, staff, earlierS, KEY + 1)));
        }
        // A node that wakes has only what it knew.
        gateways.forEach(gateway -> gateway.host.thaw());
        assertEnded(revoked);
        assertBystandersRead(fault);
        hosts.getFirst().thaw();
        world.network.cut.clear();
        assertEnded(revoked);
    }

    private void assertEnded(List<String> revoked) {
        for (String subject : revoked) {
            gateways.forEach(
                    gateway -> assertThat(gateway.judge(subject, earlierS)).isNotEqualTo(Finding.GOOD));
        }
        List<Request.Builder> writes = new ArrayList<>();
        victims.stream().filter(revoked::contains).forEach(subject -> writes.add(purchase(subject, earlierS)));
        bystanders.forEach(subject -> writes.add(offer(subject, staff, earlierS, KEY)));
        if (revoked.contains(till)) {
            bystanders.forEach(subject -> writes.add(offer(subject, till, earlierS, KEY + 1)));
        }
        assertThat(writes).noneMatch(this::isAnswered);
    }

    /** Also at a gateway that starts meanwhile. One whose own pricing node or shard is away can read nothing anyway. */
    private void assertBystandersRead(String fault) {
        for (int node = 0; node < 2; node++) {
            if (fault.matches("store-.|(gateway-. )?pricing-" + node)) {
                continue;
            }
            for (TokenGate gateway : List.of(gateways.get(node), new TokenGate(world, node))) {
                assertThat(bystanders).allMatch(subject -> gateway.judge(subject, earlierS) == Finding.GOOD);
                assertThat(gateway.copy.isDeaf()).isFalse();
            }
        }
    }

    /** Whether it is applied, when it is sent again through each pricing node in turn, as by a caller. */
    private boolean isAnswered(Request.Builder write) {
        for (int attempt = 0; attempt < 12; attempt++) {
            List<Reply> replies = new ArrayList<>();
            world.sendAndAwaitCredit(attempt % 2, write, World.BUDGET, replies::add);
            world.time.runUntil(() -> !replies.isEmpty());
            if (replies.getFirst() instanceof Reply.Answer answer) {
                Response response = World.answer(answer);
                if (response.getRejection().getReason() != Rejection.Reason.PRICES_UNAVAILABLE) {
                    return response.hasReceipt() || response.hasRevoked();
                }
            }
        }
        return false;
    }

    private Host host(String name) {
        int index = name.endsWith("0") ? 0 : 1;
        return switch (name.substring(0, name.indexOf('-'))) {
            case "gateway" -> gateways.get(index).host;
            case "pricing" -> world.pricing.get(index).host();
            case "ledger" -> world.ledgers.get(index).host();
            default -> world.shards.get(index).host;
        };
    }

    @Test
    void aGatewayThatHearsNoShardSaysSoAndOneThatKnewStillGivesPrices() {
        world.shards.forEach(shard -> shard.host.freeze());
        world.time.pass(Duration.ofSeconds(3));
        world.restartPricing(0, World.PRICING);
        TokenGate started = new TokenGate(world, 0);

        assertThat(started.copy.isDeaf()).isTrue();
        assertThat(started.judge(shopper, earlierS, true)).isEqualTo(Finding.UNSAID);
        assertThat(gateways.getFirst().copy.isDeaf()).isFalse();
        assertThat(gateways.getFirst().judge(shopper, earlierS, true)).isEqualTo(Finding.GOOD);
        assertThat(gateways.getFirst().judge(shopper, earlierS)).isEqualTo(Finding.UNSAID);

        world.shards.forEach(shard -> shard.host.thaw());
        world.time.runUntil(() -> !started.copy.isDeaf() && started.vouchesFor(shopper, earlierS));
    }

    @Test
    void anyShardSpeaksForAnOperatorWhoseOwnIsOutOfReach() {
        String reader = world.subjectOn(1, "operator:reader");
        TokenGate gateway = gateways.getFirst();
        gateway.host.freeze();
        revoke(till);
        world.shardOf(till).freeze();
        world.time.pass(Duration.ofSeconds(5));
        gateway.host.thaw();
        world.time.pass(PROMISE);

        assertThat(gateway.vouchesFor(reader, earlierS)).isTrue();
        assertThat(gateway.judge(till, earlierS)).isEqualTo(Finding.REVOKED);
        assertThat(gateway.judge(victims.getLast(), earlierS)).isEqualTo(Finding.UNSAID);
    }

    @Test
    void eachArrivesInTimeAcrossSitesDuringAHundredThousandOthers() {
        world.network.delay = Duration.ofMillis(35);
        List<String> ended = new ArrayList<>();
        for (int step = 0; step < 1_000; step++) {
            int first = step * 100;
            world.time.after(
                    Duration.ofMillis(step * 12L),
                    () -> IntStream.range(first, first + 100)
                            .forEach(i -> world.send(0, revocation("shopper:x" + i), World.BUDGET, _ -> {})));
        }
        for (String subject : List.of("shopper:ann", "merchant:bo", "operator:cy")) {
            gateways.forEach(gateway -> gateway.copy.watch(subject, earlierS, () -> false, () -> ended.add(subject)));
            revoke(subject);
            world.time.pass(PROMISE);

            assertThat(ended.stream().filter(subject::equals)).hasSize(2);
            TokenGate started = new TokenGate(world, 1);
            for (TokenGate gateway : List.of(gateways.get(0), gateways.get(1), started)) {
                assertThat(gateway.judge(subject, earlierS)).isEqualTo(Finding.REVOKED);
                assertThat(bystanders).allMatch(bystander -> gateway.judge(bystander, earlierS) == Finding.GOOD);
            }
        }
        world.time.pass(Duration.ofSeconds(12));
        assertThat(IntStream.range(0, 100_000))
                .allMatch(i -> gateways.getFirst().copy.isRevoked("shopper:x" + i, earlierS));
    }
}
