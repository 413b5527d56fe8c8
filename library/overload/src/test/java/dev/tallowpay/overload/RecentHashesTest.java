package dev.tallowpay.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RecentHashesTest {
    private final Timeline time = new Timeline();
    private final RecentHashes hashes = new RecentHashes(1 << 16, time);
    private final SplittableRandom random = new SplittableRandom(3);

    @Test
    void knowsMembersFromStrangersUntilTheyAge() {
        long[] members = random.longs(4000).toArray();
        Arrays.stream(members).forEach(hashes::add);
        time.runUntil(80);
        assertThat(Arrays.stream(members).filter(hashes::contains).count()).isEqualTo(4000);
        assertThat(random.longs(100_000).filter(hashes::contains).count()).isZero();
        hashes.remove(members[0]);
        assertThat(hashes.contains(members[0])).isFalse();
        time.runUntil(100);
        assertThat(Arrays.stream(members).filter(hashes::contains).count()).isZero();
    }

    @Test
    void whenFullItForgetsTheOldest() {
        random.longs(1 << 18).forEach(hashes::add);
        time.runUntil(5);
        long[] recent = random.longs(4000).toArray();
        Arrays.stream(recent).forEach(hashes::add);
        assertThat(Arrays.stream(recent).filter(hashes::contains).count()).isEqualTo(4000);
    }
}
