package dev.tallowpay.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RefusedKeysTest {
    private final Timeline time = new Timeline();
    private final RefusedKeys hashes = new RefusedKeys(1 << 16, time);
    private final SplittableRandom random = new SplittableRandom(3);

    @Test
    void knowsMembersFromStrangersUntilTheyAge() {
        long[] members = random.longs(4000).toArray();
        Arrays.stream(members).forEach(hash -> hashes.add(hash, OptionalLong.empty()));
        time.runUntil(80);
        assertThat(Arrays.stream(members).filter(hashes::contains).count()).isEqualTo(4000);
        assertThat(random.longs(100_000).filter(hashes::contains).count()).isZero();
        hashes.remove(members[0]);
        assertThat(hashes.contains(members[0])).isFalse();
        time.runUntil(100);
        assertThat(Arrays.stream(members).filter(hashes::contains).count()).isZero();
    }

    @Test
    void aSlotIsKeptUntilItIsUsedAndACopyKnowsItToo() {
        long key = random.nextLong();
        long unbooked = random.nextLong();
        hashes.add(key, OptionalLong.of(20_000_000_000L));
        hashes.add(unbooked, OptionalLong.empty());
        time.runUntil(5);
        var copy = new RefusedKeys(1 << 16, () -> time.nanos() - 3_600_000_000_000L);
        IntStream.range(0, 4).forEach(part -> hashes.list(part, 4, copy::learn));

        assertThat(copy.slot(key)).hasValue(15_000_000_000L);
        assertThat(copy.slot(unbooked)).isEmpty();
        assertThat(copy.contains(unbooked)).isTrue();
        copy.vacate(key);
        assertThat(copy.slot(key)).isEmpty();
        assertThat(copy.contains(key)).isTrue();
    }

    @Test
    void aSearchThatFindsAgedEntriesHidesNeitherALiveOneNorALaterOne() {
        var oneBucket = new RefusedKeys(4, time);
        long[] keys = random.longs(4).toArray();
        oneBucket.add(keys[0], OptionalLong.empty());
        time.runUntil(50);
        oneBucket.add(keys[1], OptionalLong.empty());
        time.runUntil(100);
        assertThat(Arrays.stream(keys).filter(oneBucket::contains)).containsExactly(keys[1]);
        assertThat(oneBucket.contains(keys[1])).isTrue();
        time.runUntil(200);
        assertThat(Arrays.stream(keys).filter(oneBucket::contains)).isEmpty();
        oneBucket.learn(keys[2], false, 0);
        assertThat(Arrays.stream(keys).filter(oneBucket::contains)).containsExactly(keys[2]);
    }

    @Test
    void whenFullItForgetsTheOldest() {
        random.longs(1 << 18).forEach(hash -> hashes.add(hash, OptionalLong.empty()));
        time.runUntil(5);
        long[] recent = random.longs(4000).toArray();
        Arrays.stream(recent).forEach(hash -> hashes.add(hash, OptionalLong.empty()));
        assertThat(Arrays.stream(recent).filter(hashes::contains).count()).isEqualTo(4000);
    }
}
