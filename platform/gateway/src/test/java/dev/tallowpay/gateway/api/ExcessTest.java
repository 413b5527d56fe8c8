package dev.tallowpay.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

/** One loop in simulated time, asked for 60,000 requests a second. Each of its three shards has room for so many a second. */
class ExcessTest {
    private static final int ASKED = 60_000;
    private static final Verdict SERVED = new Verdict(new Reply.Answer(new byte[0]), 0, null);

    private final SplittableRandom random = new SplittableRandom(1);
    private final double[] perSecond = {7_000, 7_000, 7_000};
    private final double[] room = new double[3];
    private final int[] served = new int[3];
    private IntSupplier shards = () -> random.nextInt(3);
    private Verdict refusal = new Verdict(new Reply.Refused(Cause.OVERLOADED), 1, null);
    private double unmarkedShare;
    private int read;
    private int markedServed;
    private long now;
    private final Excess excess = new Excess(() -> now);

    /** Only the figures of the last call are kept. */
    private void play(double seconds) {
        read = 0;
        markedServed = 0;
        Arrays.fill(served, 0);
        for (int i = 0; i < seconds * ASKED; i++) {
            now += 1_000_000_000 / ASKED;
            Arrays.setAll(room, shard -> Math.min(room[shard] + perSecond[shard] / ASKED, perSecond[shard] / 20));
            if (random.nextDouble() < unmarkedShare) {
                excess.readsAnyway();
                read();
            } else if (!excess.sheds()) {
                excess.reads();
                markedServed += read() ? 1 : 0;
            }
        }
    }

    private boolean read() {
        int shard = shards.getAsInt();
        boolean fits = room[shard] >= 1;
        read++;
        room[shard] -= fits ? 1 : 0;
        served[shard] += fits ? 1 : 0;
        if (fits) {
            excess.passed();
        }
        excess.ended(shard, fits ? SERVED : refusal);
        return fits;
    }

    @Test
    void littleMoreIsReadThanIsServed() {
        play(2);
        play(1);

        assertThat(Arrays.stream(served).sum()).isGreaterThan(20_800);
        assertThat(read).isLessThan(27_000);
    }

    @Test
    void allAreReadSoonAfterThereIsRoom() {
        play(2);
        Arrays.fill(perSecond, ASKED);
        play(0.35);
        play(1);

        assertThat(read).isEqualTo(ASKED);
    }

    @Test
    void littleIsReadInAHiccupAndAllThereIsRoomForAfterIt() {
        play(2);
        Arrays.fill(perSecond, 0);
        play(0.1);
        assertThat(read).isLessThan(700);

        Arrays.fill(perSecond, 7_000);
        play(0.2);
        assertThat(Arrays.stream(served).sum()).isGreaterThan(3_800);
    }

    @Test
    void theFirstRequestAfterALullIsRead() {
        play(2);
        now += 2_000_000_000L;

        assertThat(excess.sheds()).isFalse();
    }

    @Test
    void aFullShardCostsNoOther() {
        shards = () -> Math.min(2, random.nextInt(20));
        play(2);
        play(1);

        assertThat(read).isEqualTo(ASKED);
    }

    @Test
    void allAreReadWhileTheRefusedAreBooked() {
        refusal = new Verdict(refusal.reply(), 1, "ticket");
        play(2);

        assertThat(read).isEqualTo(2 * ASKED);
    }

    @Test
    void andInAStall() {
        refusal = new Verdict(new Reply.Refused(Cause.STALLED), 1, null);
        Arrays.fill(perSecond, 0);
        play(2);

        assertThat(read).isEqualTo(2 * ASKED);
    }

    @Test
    void callersWhoMarkTheirAttemptsKeepMostOfTheirShare() {
        for (double share : new double[] {0.05, 0.15, 0.3, 0.9}) {
            unmarkedShare = share;
            play(2);
            play(1);

            assertThat((double) markedServed).isGreaterThan(0.7 * (1 - share) * 21_000);
        }
    }

    @Test
    void lateCallersAreToldToReturnOnlyAsFastAsTheBudgetTakesThemBack() {
        Arrays.fill(perSecond, ASKED);
        play(5);
        excess.toldToReturn(4 * ASKED);
        assertThat(excess.hasRoomForReturn()).isTrue();

        excess.toldToReturn(2 * ASKED);
        play(3);
        assertThat(excess.hasRoomForReturn()).isFalse();

        play(6);
        assertThat(excess.hasRoomForReturn()).isTrue();
    }
}
