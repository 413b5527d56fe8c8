package dev.tallowpay.store.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
    private static final int ROOM_BYTES = 2 << 20;
    private static final List<Integer> NAMES = IntStream.range(0, 300).boxed().toList();

    private final Semaphore room = new Semaphore(ROOM_BYTES);

    @Test
    void smallObjectsAreFetchedManyAtOnce() throws IOException {
        CountDownLatch together = new CountDownLatch(50);
        ReadAhead.Source<Integer> source = (name, _) -> {
            if (name >= 100) {
                together.countDown();
                await(together);
            }
            return Optional.of(object(name, 200));
        };

        try (var objects = new ReadAhead<>(NAMES, source, room)) {
            for (int name : NAMES) {
                assertThat(objects.next()).isEqualTo(object(name, 200));
            }
        }
    }

    @Test
    void whatIsHeldStaysWithinTheRoomHoweverTheSizesLeap() throws IOException {
        int largest = 3 << 20;
        Random random = new Random(1);
        int[] sizes = NAMES.stream()
                .mapToInt(name -> name % 150 < 100 ? 100 : random.nextInt(name == 120 ? largest : 600_000))
                .toArray();
        AtomicLong held = new AtomicLong();
        AtomicLong most = new AtomicLong();
        ReadAhead.Source<Integer> source = (name, mostBytes) -> {
            if (sizes[name] > mostBytes) {
                return Optional.empty();
            }
            if (mostBytes < Integer.MAX_VALUE) {
                most.accumulateAndGet(held.addAndGet(sizes[name]), Math::max);
            } else {
                held.addAndGet(sizes[name]);
            }
            return Optional.of(object(name, sizes[name]));
        };

        try (var objects = new ReadAhead<>(NAMES, source, room)) {
            for (int name : NAMES) {
                assertThat(Arrays.mismatch(objects.next(), object(name, sizes[name])))
                        .isEqualTo(-1);
                held.addAndGet(-sizes[name]);
            }
        }

        assertThat(most.get())
                .as("the room, and the object whose turn it is")
                .isLessThanOrEqualTo(ROOM_BYTES + Arrays.stream(sizes).max().orElseThrow());
        assertThat(room.availablePermits()).isEqualTo(ROOM_BYTES);
    }

    @Test
    void aFailureComesInItsTurnAndAnEarlyEndGivesTheRoomBack() throws IOException {
        ReadAhead.Source<Integer> source = (name, _) -> {
            if (name == 2) {
                throw new DamagedArchiveException("damaged");
            } else if (name > 3) {
                await(new CountDownLatch(1));
            }
            return Optional.of(object(name, 1));
        };

        try (var objects = new ReadAhead<>(NAMES, source, room)) {
            assertThat(objects.next()).containsExactly(0);
            assertThat(objects.next()).containsExactly(1);
            assertThatThrownBy(objects::next).isInstanceOf(DamagedArchiveException.class);
            assertThat(objects.next()).containsExactly(3);
        }

        assertThat(room.availablePermits()).isEqualTo(ROOM_BYTES);
    }

    private static byte[] object(int name, int bytes) {
        byte[] object = new byte[bytes];
        Arrays.fill(object, (byte) name);
        return object;
    }

    private static void await(CountDownLatch latch) throws IOException {
        try {
            if (!latch.await(1, TimeUnit.MINUTES)) {
                throw new IOException("the other reads never began");
            }
        } catch (InterruptedException e) {
            throw new IOException(e);
        }
    }
}
