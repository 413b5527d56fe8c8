package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.TokenChecks.Finding;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.api.Placement;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No gateway stops these writes, so it is the store that does. */
class WarrantTest extends Till {
    private final String till = world.subjectOn(1, "operator:till");
    private final String other = world.subjectOn(1, "operator:other");
    private final long earlierS = nowS();

    WarrantTest() throws IOException {}

    @Test
    void aRevokedTokenWritesNothingAndIsToldNoEarlierResult() {
        world.ask(Calls.limit(merchant, "limit", "ticket", 500, 5));
        Request.Builder paid = purchase(shopper, earlierS);
        place(paid);
        Stream.of(shopper, merchant, till).forEach(this::revoke);

        assertThat(List.of(
                        paid,
                        purchase(shopper, earlierS),
                        purchase(shopper, 0),
                        issued(earlierS, Calls.checkout(shopper, "t", merchant, "ticket", 5, 2_500)),
                        issued(earlierS, Calls.addToCart(shopper, "c", merchant, "tea", 1)),
                        issued(earlierS, Calls.close(shopper, "t")),
                        issued(earlierS, Calls.setPrice(merchant, "p", "tea", 1)),
                        issued(earlierS, Calls.topUp(till, "u", shopper, 1)),
                        issued(earlierS, Calls.revoke(till, "r", staff))))
                .map(this::rejection)
                .containsOnly(Rejection.Reason.TOKEN_REVOKED);
        settle();
        assertThat(world.balance(shopper)).isEqualTo(World.OPENING_CREDIT - 100);
        place(issued(nowS(), Calls.checkout(shopper, "t", merchant, "ticket", 5, 2_500)));
        assertThat(world.ask(issued(nowS(), paid)).getReplayed()).isTrue();
    }

    @Test
    void aRetiredKeysOffersEndAndItsPaidOnesReplay() {
        Request.Builder paid = offer(shopper, till, earlierS, KEY);
        place(paid);
        world.shards.forEach(shard -> shard.retireKeysBefore(KEY + 1));

        assertThat(rejection(offer(shopper, till, earlierS, KEY))).isEqualTo(Rejection.Reason.INVALID_OFFER);
        assertThat(world.ask(paid).getReplayed()).isTrue();
        place(offer(shopper, till, earlierS, KEY + 1));
    }

    @Test
    void aRevokedOperatorsOffersEndWhereverTheirShoppersGoAndNoCheckoutAsksItsShard() throws IOException {
        Request.Builder paid = offer(shopper, till, earlierS, KEY);
        place(paid);
        revoke(till);
        moveToANewShard(shopper);
        world.shardOf(till).freeze();

        assertThat(rejection(offer(shopper, till, earlierS, KEY))).isEqualTo(Rejection.Reason.INVALID_OFFER);
        assertThat(world.ask(paid).getReplayed()).isTrue();
        place(offer(shopper, till, nowS(), KEY));
        place(offer(shopper, other, earlierS, KEY));
    }

    @Test
    void anOperatorsRevocationIsUnknownUntilEveryShardHasEndedItsOffers() {
        String near = world.subjectOn(0, "operator:near");
        Request.Builder revocation = revocation(near);
        world.shards.get(1).host.freeze();
        assertThat(world.attemptAndAwaitCredit(revocation)).isInstanceOf(Reply.Unknown.class);

        world.shards.get(1).host.thaw();
        assertThat(World.answer(world.attemptAndAwaitCredit(revocation)).getReplayed())
                .isTrue();
        assertThat(rejection(offer(world.subjectOn(1, "shopper:far"), near, earlierS, KEY)))
                .isEqualTo(Rejection.Reason.INVALID_OFFER);
    }

    @Test
    void moreOperatorsThanAShardListsLoseTheirOwnOffersAndNoOthers() {
        revoke(till);
        revokeAll(IntStream.range(0, 1_100).mapToObj(i -> "operator:x" + i).toList());

        assertThat(Stream.of(till, "operator:x0", "operator:x1099"))
                .map(operator -> rejection(offer(shopper, operator, earlierS, KEY)))
                .containsOnly(Rejection.Reason.INVALID_OFFER);
        place(offer(shopper, other, earlierS, KEY));
    }

    @Test
    void aFullSlotEndsItsRevokedSubjectsTokensAndNoOthersThroughAMoveAndARestart() throws IOException {
        TokenGate running = new TokenGate(world, 0);
        List<String> neighbours = Stream.iterate(0, n -> n + 1)
                .map(n -> "shopper:n" + n)
                .filter(subject -> Placement.slotOf(subject) == Placement.slotOf(shopper))
                .limit(300)
                .toList();
        List<String> ended = new ArrayList<>();
        Stream.of(shopper, neighbours.getFirst())
                .forEach(subject -> running.copy.watch(subject, earlierS, () -> false, () -> ended.add(subject)));
        revokeAll(neighbours.subList(0, 200));
        revokeAll(neighbours.subList(200, 300));
        moveToANewShard(shopper);
        world.shards.getLast().restart();

        assertThat(ended).containsExactly(neighbours.getFirst());
        for (TokenGate gateway : List.of(running, new TokenGate(world, 1))) {
            assertThat(gateway.judge(shopper, 0)).isEqualTo(Finding.GOOD);
            assertThat(neighbours)
                    .allMatch(subject -> gateway.judge(subject, earlierS) == Finding.REVOKED)
                    .allMatch(subject -> gateway.judge(subject, nowS()) == Finding.GOOD);
        }
        place(purchase(shopper, 0));
        assertThat(neighbours)
                .map(subject -> rejection(purchase(subject, earlierS)))
                .containsOnly(Rejection.Reason.TOKEN_REVOKED);
    }

    @Test
    void aTokenThatWasRefusedForItsDateStaysRefusedWhenThatDateHasCome() {
        TokenGate gateway = new TokenGate(world, 0);
        long reading = nowS() + 75;
        long writing = nowS() + 80;
        assertThat(gateway.judge(shopper, reading)).isEqualTo(Finding.GOOD);
        place(gateway.dated(purchase(shopper, writing)));
        revoke(shopper);
        world.time.pass(Duration.ofSeconds(2));
        assertThat(gateway.judge(shopper, reading)).isEqualTo(Finding.REVOKED);
        assertThat(rejection(gateway.dated(purchase(shopper, writing)))).isEqualTo(Rejection.Reason.TOKEN_REVOKED);

        for (int step = 0; step < 10; step++) {
            world.time.pass(Duration.ofSeconds(10));
            TokenGate started = new TokenGate(world, 1);
            for (long issuedS : List.of(reading, writing)) {
                assertThat(List.of(gateway.judge(shopper, issuedS), started.judge(shopper, issuedS)))
                        .containsOnly(Finding.REVOKED);
                assertThat(rejection(gateway.dated(purchase(shopper, issuedS))))
                        .isEqualTo(Rejection.Reason.TOKEN_REVOKED);
            }
        }
        assertThat(gateway.judge(shopper, reading + 1)).isEqualTo(Finding.GOOD);
        place(purchase(shopper, reading + 1));
    }

    private void revokeAll(List<String> subjects) {
        List<Reply> replies = new ArrayList<>();
        subjects.forEach(subject -> world.sendAndAwaitCredit(0, revocation(subject), World.BUDGET, replies::add));
        world.time.pass(World.BUDGET);
        assertThat(replies)
                .hasSameSizeAs(subjects)
                .allMatch(reply -> World.answer(reply).hasRevoked());
    }

    private void moveToANewShard(String subject) throws IOException {
        world.addShard();
        world.move(subject, 2);
        world.time.runUntil(() -> world.holderOf(subject) == 2);
        world.time.pass(Duration.ofSeconds(3));
    }
}
