package dev.tallowpay.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.domain.FeedCursor;
import dev.tallowpay.domain.FeedTracks;
import dev.tallowpay.domain.ReadFeed;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.FeedPlace;
import dev.tallowpay.store.api.v4.FeedStrand;
import dev.tallowpay.store.api.v4.FeedTrack;
import dev.tallowpay.store.api.v4.FeedWitness;
import dev.tallowpay.store.api.v4.LogStamp;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeedQueriesTest {
    private static final String WHOLE = spell(track(0, 0, 1_000), track(1, 1_000, 3_096));

    @ParameterizedTest
    @CsvSource({
        "part=0, go together",
        "parts=2, go together",
        "part=2&parts=2, from 0 to 1",
        "part=-1&parts=2, from 0 to 1",
        "part=0&parts=0, from 1 to 4096",
        "part=0&parts=4097, from 1 to 4096",
        "part=0&parts=two, from 1 to 4096",
        "after=17, an earlier page",
        "after=17-5c1f0e7a9b3d2c41, an earlier page",
        "after=%3F, an earlier page",
        "since=yesterday, such as",
        "since=%2B999999999-01-01T00:00:00Z, such as",
        "since=2027-01-05T13:00:00Z&after=a, first page only",
        "limit=5, takes only"
    })
    void aBadQueryIsToldWhy(String query, String cause) {
        assertRefused(query, cause);
    }

    @Test
    void aCursorThatWasCutOrChangedIsRefused() {
        for (int at = 1; at < WHOLE.length() - 1; at++) {
            assertRefused("after=" + WHOLE.substring(0, at), "an earlier page");
            char other = WHOLE.charAt(at) == 'A' ? 'B' : 'A';
            assertRefused("after=" + WHOLE.substring(0, at) + other + WHOLE.substring(at + 1), "an earlier page");
        }
    }

    static Stream<String> madeUp() {
        FeedTrack.Builder outside = track(0, 0, 4_096);
        outside.getStrandsBuilder(0).setPlace(FeedPlace.newBuilder().setSlot(-1));
        return Stream.of(
                spell(track(0, 0, 4_097)),
                spell(track(0, -1, 4_096)),
                spell(track(-1, 0, 4_096)),
                spell(track(0, 0, 2_000), track(1, 1_000, 3_096)),
                spell(track(0, 0, 1_000), track(0, 1_000, 3_096)),
                spell(outside),
                spell(track(0, 0, 4_096)
                        .setDelivered(LogStamp.newBuilder().setIndex(1))
                        .setWitness(FeedWitness.newBuilder().setMerchant("m".repeat(300)))));
    }

    @ParameterizedTest
    @MethodSource("madeUp")
    void soIsOneThatNoPageCouldHaveGiven(String cursor) {
        assertRefused("after=" + cursor, "an earlier page");
    }

    @Test
    void aCursorServesForEveryPartWithinItsOwn() throws BadRequest {
        FeedCursor half = read("part=1&parts=2&after=" + WHOLE).getAfter();
        assertThat(new FeedTracks(half).slots()).isEqualTo(FeedTracks.slotsOfPart(1, 2));

        String spelled = FeedQueries.spell(half);
        assertThat(read("part=2&parts=4&after=" + spelled).hasAfter()).isTrue();
        assertRefused("part=1&parts=3&after=" + spelled, "another part");
        assertRefused("after=" + spelled, "another part");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 7, 1_000, 4_095, 4_096})
    void thePartsHaveEverySlotOnce(int parts) {
        BitSet all = new BitSet();
        for (int part = 0; part < parts; part++) {
            BitSet own = FeedTracks.slotsOfPart(part, parts);
            assertThat(own.isEmpty() || own.intersects(all)).isFalse();
            all.or(own);
        }
        assertThat(all.cardinality()).isEqualTo(all.length()).isEqualTo(Placement.SLOTS);
    }

    private static FeedTrack.Builder track(int group, int first, int count) {
        return FeedTrack.newBuilder()
                .setGroup(group)
                .addStrands(FeedStrand.newBuilder().addRuns(first).addRuns(count));
    }

    private static String spell(FeedTrack.Builder... tracks) {
        FeedCursor.Builder cursor = FeedCursor.newBuilder();
        Stream.of(tracks).forEach(cursor::addTracks);
        return FeedQueries.spell(cursor.build());
    }

    private static ReadFeed.Builder read(String query) throws BadRequest {
        return FeedQueries.read(new Target(Route.READ_FEED, List.of(), query));
    }

    private static void assertRefused(String query, String cause) {
        assertThatThrownBy(() -> read(query))
                .isInstanceOfSatisfying(
                        BadRequest.class, bad -> assertThat(bad.detail).contains(cause));
    }
}
