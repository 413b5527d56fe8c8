package dev.tallowpay.client.connection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.StandbySetting;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** One device and six gateways in three zones, in simulated time. */
@ParameterizedClass
@MethodSource("seeds")
class StandbyConnectionTest implements Transport<StandbyConnectionTest.Line> {
    private static final long MILLI = 1_000_000;
    private static final int GATEWAYS = 6;

    private record Task(long at, long order, Runnable run) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::at).thenComparingLong(Task::order));
    private final List<Line> lines = new ArrayList<>();
    private final Set<Integer> unfit = new HashSet<>();
    private final Set<Integer> silent = new HashSet<>();
    private final Random random;
    private final Connections<Line> device;
    private IntUnaryOperator names = gateway -> StandbySetting.name(gateway, 1 + gateway % 3);
    private long now;
    private long order;
    private int questions;

    /** Whether it moves when its stay is over. */
    private boolean roams;

    private int first;

    StandbyConnectionTest(long seed) {
        random = new Random(seed * 0x9e3779b97f4a7c15L);
        first = random.nextInt(GATEWAYS);
        device = new Connections<>(this, new Home(GATEWAYS, random, this::draw, 0));
    }

    static LongStream seeds() {
        return LongStream.range(0, 20);
    }

    private int draw() {
        return roams ? random.nextInt(GATEWAYS) : lines.isEmpty() ? first : home();
    }

    @Test
    void aDeviceLeavesBeforeItsNextCallAndReturnsWithoutADial() {
        settle();
        silent.add(first);
        judge(first, true);
        assertThat(call().gateway() % 3).isNotEqualTo(first % 3);

        silent.clear();
        judge(first, false);
        assertThat(call().gateway()).isEqualTo(first);

        judge(first, true);
        assertThat(call().gateway()).isNotEqualTo(first);
        assertThat(lines).hasSize(2);
    }

    @Test
    void itDoesNotReturnOnAConnectionWhosePeerHasGone() {
        Line own = settle();
        own.forgotten = true;
        judge(first, true);
        judge(first, false);

        for (int i = 0; i < 20; i++) {
            assertThat(call()).isNotSameAs(own);
        }
        assertThat(own.closed).isTrue();
    }

    @Test
    void aCrashCostsNoDialAndTheRestartedGatewayGetsItsDeviceBack() {
        settle().close();
        judge(first, true);
        assertThat(call().gateway()).isNotEqualTo(first);
        assertThat(lines).hasSize(2);

        judge(first, false);
        assertThat(call().gateway()).as("no call waits for the return").isNotEqualTo(first);
        assertThat(call().gateway()).isEqualTo(first);
        assertThat(open()).hasSize(2);
    }

    @Test
    void aCallThatASilentGatewayHoldsGoesOnWithinTwoSeconds() {
        Line own = settle();
        silent.add(first);
        call();
        assertThat(own.closed)
                .as("until the fleet says so, this may be a stall of all")
                .isFalse();

        judge(first, true);
        pass(1_000);
        assertThat(own.closed).isTrue();
    }

    @Test
    void aLostStandbyCostsNoDialAndIsReplacedByTheNextMove() {
        settle();
        lines.get(1).close();
        for (int i = 0; i < 200; i++) {
            call();
        }
        assertThat(lines).hasSize(2);

        roams = true;
        while (home() == first) {
            call();
        }
        assertThat(lines).hasSize(3);
        assertThat(lines.get(0).watched).isEqualTo(names.applyAsInt(home()));
    }

    @Test
    void aRoamingDeviceKeepsTwoConnectionsForOneDialInFortyCalls() {
        settle();
        roams = true;
        for (int i = 0; i < 400; i++) {
            call();
            assertThat(open()).hasSize(2).anyMatch(line -> line.watched == names.applyAsInt(home()));
            pass(24_000);
        }

        assertThat(lines).hasSizeLessThanOrEqualTo(2 + 10);
        assertThat(questions).isBetween(30, 50);
    }

    @Test
    void itLooksAFewTimesForAnotherZone() {
        names = gateway -> StandbySetting.name(gateway, 1 + gateway / 2);
        settle();

        assertThat(open()).hasSize(2);
        assertThat(lines).hasSizeLessThanOrEqualTo(4);
        assertThat(lines.size() == 4 || lines.get(lines.size() - 1).gateway() / 2 != first / 2)
                .isTrue();
    }

    @Test
    void aPeerThatGivesNoNameGetsNoStandbyAndIsNone() {
        names = gateway -> 0;
        settle();
        assertThat(lines).hasSize(1);

        names = gateway -> gateway == first ? StandbySetting.name(gateway, 0) : 0;
        lines.get(0).close();
        settle();
        for (int i = 0; i < 100; i++) {
            call();
        }
        assertThat(lines).hasSizeLessThanOrEqualTo(5);
        assertThat(open()).hasSize(1);
    }

    @Test
    void aDeviceThatRestsKeepsNoSocketAndGetsBothBack() {
        Line own = settle();
        pass(120_000);
        own.close();
        assertThat(open()).isEmpty();

        settle();
        assertThat(open()).hasSize(2);
    }

    private Line settle() {
        Line own = call();
        pass(10_000);
        return own;
    }

    /** And lets a second pass. */
    private Line call() {
        Line line = device.to(device.start(0).gateway());
        line.whenDialed(how -> line.request());
        pass(1_000);
        return line;
    }

    private int home() {
        return device.home().gateway();
    }

    private Stream<Line> open() {
        return lines.stream().filter(line -> !line.closed);
    }

    private void judge(int gateway, boolean isUnfit) {
        assertThat(isUnfit ? unfit.add(gateway) : unfit.remove(gateway)).isTrue();
        List.copyOf(lines).forEach(Line::tellNews);
        pass(10);
    }

    private void pass(long millis) {
        long until = now + millis * MILLI;
        while (!tasks.isEmpty() && tasks.element().at() <= until) {
            Task task = tasks.remove();
            now = task.at();
            task.run().run();
        }
        now = until;
    }

    @Override
    public int gateways() {
        return GATEWAYS;
    }

    @Override
    public Line dial(int gateway) {
        var line = new Line(gateway);
        lines.add(line);
        line.reply(line::open);
        return line;
    }

    @Override
    public void after(long nanos, Runnable task) {
        tasks.add(new Task(now + nanos, order++, task));
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public long nanos() {
        return now;
    }

    /** Both ends of a connection. */
    final class Line extends Connection {
        int watched;
        boolean closed;
        boolean forgotten;
        private boolean told;
        private boolean leaving;
        private int requests;

        Line(int gateway) {
            super(gateway);
        }

        void open() {
            heardSettings(Map.of(StandbySetting.NAME, (long) names.applyAsInt(gateway())));
            dialed(Dial.OPENED);
        }

        void reply(Runnable frame) {
            after(MILLI, () -> {
                if (!closed && !forgotten && !silent.contains(gateway())) {
                    heard();
                    frame.run();
                }
            });
        }

        void request() {
            sent();
            requests++;
            reply(() -> {
                if (--requests == 0 && leaving) {
                    close();
                }
            });
        }

        void tellNews() {
            if (watched != 0 && told != unfit.contains(StandbySetting.index(watched))) {
                told = !told;
                int news = told ? watched : 0;
                reply(() -> heardSettings(Map.of(StandbySetting.UNFIT, (long) news)));
            }
        }

        @Override
        protected void askForNews(int gatewayName) {
            questions++;
            watched = gatewayName;
            told = false;
            reply(this::tellNews);
        }

        @Override
        protected int capacity() {
            return 100;
        }

        @Override
        protected int underWay() {
            return requests;
        }

        @Override
        protected boolean ping() {
            reply(() -> {});
            return true;
        }

        @Override
        protected void closeWhenIdle() {
            leaving = true;
            if (requests == 0) {
                close();
            }
        }

        @Override
        protected void close() {
            closed = true;
            dialed(Dial.TIMED_OUT);
            ended();
        }
    }
}
