package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.TokenChecks.Finding;
import dev.tallowpay.store.api.v4.Decline;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The clocks of each shard, and of both, are wrong for good or for a while. */
class WrongClocksTest extends Till {
    private final TokenGate gateway = new TokenGate(world, 0);
    private final List<String> shoppers = List.of(shopper, world.subjectOn(1, "shopper:s"));

    WrongClocksTest() throws IOException {}

    @ParameterizedTest
    @CsvSource({"3600,0", "0,3600", "3600,3600", "-3600,0", "0,-3600", "-3600,-3600", "1200,-1200"})
    void anOfferLastsAsLongAsItSaysWhateverTheClocksSay(long firstS, long secondS) {
        setClocks(firstS, secondS);

        assertOffersLastAMinute();
    }

    @ParameterizedTest
    @CsvSource({"3600,0", "0,3600", "3600,3600", "-3600,0", "0,-3600", "-3600,-3600"})
    void clocksThatWereWrongDoNoHarmOnceTheyAreRight(long firstS, long secondS) {
        setClocks(firstS, secondS);
        shoppers.forEach(buyer -> place(purchase(buyer, 0)));
        setClocks(0, 0);

        assertOffersLastAMinute();
        for (String subject : shoppers) {
            long beforeS = nowS();
            revoke(subject);
            long afterS = nowS();
            assertThat(rejection(purchase(subject, beforeS))).isEqualTo(Rejection.Reason.TOKEN_REVOKED);
            place(purchase(subject, afterS));
            world.time.pass(Duration.ofSeconds(2));
            assertThat(gateway.judge(subject, beforeS)).isEqualTo(Finding.REVOKED);
            assertThat(gateway.judge(subject, afterS)).isEqualTo(Finding.GOOD);
        }
    }

    @ParameterizedTest
    @CsvSource({"-600,0,0", "600,0,0", "0,-600,0", "0,600,0", "0,0,-600", "0,0,600", "-600,-600,0"})
    void aRevocationEndsJustTheEarlierTokensWhileAClockIsWrong(long firstS, long secondS, long gatewaysS) {
        gateway.clockAheadMs = gatewaysS * 1_000;
        world.time.pass(Duration.ofSeconds(3));
        setClocks(firstS, secondS);
        for (String subject : shoppers) {
            long beforeS = nowS();
            World.answer(world.attemptAndAwaitCredit(gateway.dated(issued(beforeS, revocation(subject)))));
            long afterS = nowS();

            assertThat(rejection(gateway.dated(purchase(subject, beforeS)))).isEqualTo(Rejection.Reason.TOKEN_REVOKED);
            place(gateway.dated(purchase(subject, afterS)));
            world.time.pass(Duration.ofSeconds(2));
            assertThat(gateway.judge(subject, beforeS)).isEqualTo(Finding.REVOKED);
            assertThat(gateway.judge(subject, afterS)).isEqualTo(Finding.GOOD);
        }
    }

    @Test
    void aGatewayWhoseSteadyClockHasLeftOutAPauseDatesNoRevocationAndVouchesForNobody() {
        setClocks(0, 0);
        gateway.clockAheadMs = 35_000;
        world.shards.forEach(shard -> shard.clockAheadMs = 35_000);
        long inThePauseS = nowS() + 30;

        assertThat(gateway.vouchesFor(shopper, inThePauseS)).isFalse();
        World.answer(world.attemptAndAwaitCredit(gateway.dated(revocation(shopper))));
        assertThat(rejection(purchase(shopper, inThePauseS))).isEqualTo(Rejection.Reason.TOKEN_REVOKED);
    }

    private void setClocks(long firstS, long secondS) {
        world.shards.get(0).clockAheadMs = firstS * 1_000;
        world.shards.get(1).clockAheadMs = secondS * 1_000;
        world.time.pass(Duration.ofSeconds(3));
    }

    private void assertOffersLastAMinute() {
        for (String buyer : shoppers) {
            // Sales pass the latest of the shards' times on. A hold that is open when that first comes would end by it.
            shoppers.forEach(other -> place(purchase(other, 0)));
            settle();
            long expiresMs = gateway.clockMs(buyer) + 60_000;
            Request.Builder byCard = offer(buyer, staff, 0, KEY, expiresMs);
            byCard.getOfferedCheckoutBuilder().getTermsBuilder().setCard(true);
            String order = place(byCard);
            world.time.pass(Duration.ofSeconds(57));
            place(offer(buyer, staff, 0, KEY, expiresMs));
            assertThat(world.ask(Calls.fund(staff, order, order)).hasFunded()).isTrue();

            world.time.pass(Duration.ofSeconds(4));
            assertThat(decline(offer(buyer, staff, 0, KEY, expiresMs))).isEqualTo(Decline.Reason.OFFER_EXPIRED);
        }
    }
}
