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
import java.util.stream.Stream;

/** One device and six gateways in three zones, in simulated time. */
class SimulatedDevice implements Transport<SimulatedDevice.Line> {
    private static final long MILLI = 1_000_000;
    private static final int GATEWAYS = 6;

    private record Task(long at, long order, Runnable run) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::at).thenComparingLong(Task::order));
    final List<Line> lines = new ArrayList<>();
    private final Set<Integer> unfit = new HashSet<>();
    final Set<Integer> silent = new HashSet<>();
    private final Random random;
    private final Connections<Line> device;
    IntUnaryOperator names = gateway -> StandbySetting.name(gateway, 1 + gateway % 3);
    private long now;
    private long order;
    int questions;

    /** Whether it moves when its stay is over. */
    boolean roams;

    long dialMillis = 1;
    final int first;

    SimulatedDevice(long seed) {
        random = new Random(seed * 0x9e3779b97f4a7c15L);
        first = random.nextInt(GATEWAYS);
        device = new Connections<>(this, new Home(GATEWAYS, random, this::draw, 0));
    }

    private int draw() {
        return roams ? random.nextInt(GATEWAYS) : lines.isEmpty() ? first : home();
    }

    Line settle() {
        Line own = call();
        pass(10_000);
        return own;
    }

    /** And lets a second pass. */
    Line call() {
        Line line = device.to(device.start(0).gateway());
        line.dialedFor = line.isDialing();
        line.whenDialed(how -> line.request());
        pass(1_000);
        return line;
    }

    int home() {
        return device.home().gateway();
    }

    Stream<Line> open() {
        return lines.stream().filter(line -> !line.closed);
    }

    void judge(int gateway, boolean isUnfit) {
        assertThat(isUnfit ? unfit.add(gateway) : unfit.remove(gateway)).isTrue();
        List.copyOf(lines).forEach(Line::tellNews);
        pass(10);
    }

    void pass(long millis) {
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
        after((dialMillis - 1) * MILLI, () -> line.reply(line::open));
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
        boolean dialedFor;
        private boolean told;
        private boolean leaving;
        private int requests;

        Line(int gateway) {
            super(gateway);
        }

        boolean isDialing() {
            return dialing();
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
