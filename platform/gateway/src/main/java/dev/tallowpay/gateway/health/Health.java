package dev.tallowpay.gateway.health;

import dev.tallowpay.overload.StandbySetting;
import dev.tallowpay.overload.admission.Remark;
import dev.tallowpay.rpc.GaugeTable;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Starvation;
import dev.tallowpay.rpc.Tier;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * A gateway's part in the fleet's verdict on each gateway. It adds its {@link Vitals} to its reports, and has the {@link Jury}
 * hear all of them. Used on the node's loop, but for {@link #view}.
 */
public final class Health {
    private static final System.Logger LOG = System.getLogger(Health.class.getName());
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(30);

    private final Loop loop;
    private final int self;
    private final Jury jury;
    private final Progress progress;
    private final Starvation starvation;
    private final Runnable sampleAgain = this::sample;
    private Runnable onChange = () -> {};
    private int name;
    private boolean idle;
    private boolean sampling;
    private boolean drained;
    private volatile Map<Integer, Ailment> unfit = Map.of();
    private volatile FleetView view = FleetView.ALONE;

    public Health(Node node) {
        loop = node.loop();
        self = node.self().index();
        jury = new Jury(self, loop.nanos());
        progress = new Progress(loop.nanos());
        starvation = new Starvation(loop, SAMPLE_INTERVAL);
        use(node.roster());
        node.onRoster(this::use);

        var own = new GaugeTable<Health>(node.metrics());
        own.gauge(
                "tallowpay_gateway_fit",
                "0 while the fleet sends this gateway's callers elsewhere.",
                health -> health.view.fit() ? 1 : 0);
        own.watch(this);
        var fleet = new GaugeTable<Ailment>(node.metrics(), "reason");
        fleet.gauge(
                "tallowpay_gateways_unfit",
                "Gateways whose callers this one sends elsewhere.",
                ailment -> Collections.frequency(unfit.values(), ailment));
        for (Ailment ailment : Ailment.values()) {
            fleet.watch(ailment, ailment.label());
        }
    }

    private void use(Roster roster) {
        List<Object> zones =
                roster.tier(Tier.GATEWAY).stream().map(roster::failsWith).toList();
        jury.resize(zones.size(), loop.nanos());
        if (zones.size() < StandbySetting.LEAST_FLEET || self >= zones.size()) {
            name = 0;
        } else {
            name = StandbySetting.name(self, Set.copyOf(zones).size() == 1 ? 0 : 1 + zones.indexOf(zones.get(self)));
        }
        publish();
    }

    /** Any thread may ask. */
    public FleetView view() {
        return view;
    }

    public void onChange(Runnable listener) {
        onChange = listener;
    }

    /** Asks the fleet to keep callers away from this gateway, or no longer to. It goes on serving those who come. */
    public void drained(boolean wanted) {
        drained = wanted;
    }

    /**
     * Returns this tick's report as it is to be sent.
     *
     * @param arrived all payments so far
     * @param answered those of them that the tiers behind have answered
     */
    public ByteBuffer tick(byte[] report, long arrived, long answered) {
        long now = loop.nanos();
        progress.count(arrived, answered, now);
        var own = new Vitals(
                sampling ? (int) (starvation.meanNanos() / 1_000) : 0,
                progress.served(now),
                progress.stuck(now),
                drained);
        ByteBuffer remarked = Remark.add(report, own.word());
        hear(remarked);
        if (!sampling) {
            sample();
        }
        Map<Integer, Ailment> found = jury.review(now);
        if (!found.equals(unfit)) {
            unfit = found;
            LOG.log(Level.INFO, "Unfit gateways: " + (found.isEmpty() ? "none" : new TreeMap<>(found)));
            publish();
        }
        return remarked;
    }

    /**
     * Passes over a tick if no gateway is under suspicion, and the admission passes over its own.
     *
     * @param skipsToo is asked last, and says yes only while the fleet is idle and has had nothing to say
     */
    public boolean skipTick(BooleanSupplier skipsToo) {
        boolean skipped = !drained && jury.allWell() && skipsToo.getAsBoolean();
        if (skipped) {
            jury.skipReview(loop.nanos());
        }
        return skipped;
    }

    public void hear(ByteBuffer report) {
        Remark.on(report).ifPresent(remark -> {
            idle = remark.server() == self ? remark.idle() : idle;
            jury.hear(remark.server(), Vitals.of(remark.word()), remark.idle(), loop.nanos());
        });
    }

    /** An idle gateway saves the wake-ups. */
    private void sample() {
        sampling = !idle && name != 0;
        if (sampling) {
            starvation.sample(sampleAgain);
        }
    }

    private void publish() {
        var next = new FleetView(name, !unfit.containsKey(self), Set.copyOf(unfit.keySet()));
        if (!next.equals(view)) {
            view = next;
            onChange.run();
        }
    }
}
