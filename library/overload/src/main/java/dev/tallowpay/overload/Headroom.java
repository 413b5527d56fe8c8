package dev.tallowpay.overload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * The room that the bound leaves at each tier, in one account for all servers and all kinds of request. In light traffic a
 * window lasts longer than callers can wait for their {@link Pacer}, so they may have its room in <b>advance</b>. Every
 * retry on the way to that tier must then fit into the account, until the advance has left the window. At other times it
 * only counts.
 *
 * <p>Servers exchange {@link Report}s, and none gives an advance unless it has just heard from all. Not thread-safe.
 */
public final class Headroom {
    /** How often to call {@link #review}. */
    public static final Duration REVIEW_PERIOD = Duration.ofMillis(100);

    /** The further calls that a window has room for. They are counted one by one, so chance needs none of it. */
    public static final int ROOM = (int) Pacer.LEAST_WINDOW / Excess.FIRST_ATTEMPTS_FOR_ONE_MORE;

    /** With fewer first attempts a second of one kind, its pacers take over 15 s to earn a window's room. */
    private static final double LIGHT_RATE = Pacer.LEAST_WINDOW / 15;

    /** With more of all kinds, a window is over too soon for reports to keep up. */
    private static final double BUSY_RATE = Pacer.LEAST_WINDOW / 2;

    /** From a caller to the last tier. The calls on their way at a window's two ends differ by chance. */
    private static final double WAY_SECONDS = 0.04;

    private static final long ALL_KINDS = -1;
    private static final double RATE_MEMORY_NANOS = 2e9;
    private static final long FRESH_NANOS = Duration.ofMillis(250).toNanos();

    /** Advances a second that one server of several may give, however little room is left. */
    private static final double LEAST_PACE = 10;

    /**
     * One kind of request at one server.
     *
     * @param firstAttempts since its last report
     * @param sent likewise
     * @param booked the retries that are expected, and hold a slot or are urgent
     */
    public record Tally(int firstAttempts, int sent, int booked) {}

    /**
     * One server's view of a tier. It makes up for what another has missed, or has forgotten in a restart.
     *
     * @param bindsFor after how many more first attempts its own last advance has left the window
     */
    public record View(int excess, int bindsFor) {}

    /** In the order in which kinds and tiers were given. */
    public record Report(List<Tally> kinds, List<View> tiers) {}

    private record Heard(Report report, long at) {}

    private static final class Tier {
        final Excess excess = new Excess();
        final int index;
        final long kinds;

        // In its first attempts: for the last advance here, and for the last anywhere.
        long ownUntil;
        long bindsUntil;

        Tier(int index, long kinds) {
            this.index = index;
            this.kinds = kinds;
        }

        boolean serves(int kind) {
            return (kinds & 1L << kind) != 0;
        }

        boolean binds() {
            return excess.firstAttempts() < bindsUntil;
        }

        View view() {
            return new View(excess.calls(), (int) Math.max(0, ownUntil - excess.firstAttempts()));
        }
    }

    private final Clock clock;
    private final Consumer<Report> toOthers;
    private final List<Tier> tiers = new ArrayList<>();
    private final List<Lane> lanes = new ArrayList<>();
    private final Map<Integer, Heard> others = new HashMap<>();

    /** Servers may take the same room before they hear of each other, so each takes only a part of it at a time. */
    private final Trickle pace;

    private int servers;
    private long reviewedAt;

    /** @param kindsOfTiers for each tier, a bit for each kind of request that reaches it */
    public Headroom(Clock clock, int servers, List<Long> kindsOfTiers, Consumer<Report> toOthers) {
        this.clock = clock;
        this.servers = servers;
        this.toOthers = toOthers;
        kindsOfTiers.forEach(kinds -> tiers.add(new Tier(tiers.size(), kinds)));
        reviewedAt = clock.nanos();
        pace = new Trickle(LEAST_PACE, 1, reviewedAt);
    }

    /**
     * Adds the next kind of request, counting from 0.
     *
     * @param booked tells how many of its retries are expected here, and hold a slot or are urgent
     */
    public Lane addKind(IntSupplier booked) {
        var lane = new Lane(lanes.size(), booked);
        lanes.add(lane);
        return lane;
    }

    public void resize(int newServers) {
        servers = newServers;
    }

    public void review() {
        long now = clock.nanos();
        long span = Math.max(1, now - reviewedAt);
        reviewedAt = now;
        lanes.forEach(lane -> lane.reviewRate(span));
        report();
    }

    public void heard(int server, Report report) {
        others.put(server, new Heard(report, clock.nanos()));
        lanes.forEach(lane -> lane.count(report.kinds.get(lane.kind)));
        for (Tier tier : tiers) {
            long until = tier.excess.firstAttempts() + report.tiers.get(tier.index).bindsFor;
            tier.bindsUntil = Math.max(tier.bindsUntil, until);
        }
    }

    private void report() {
        List<Tally> tallies = lanes.stream().map(Lane::takeTally).toList();
        if (servers > 1) {
            toOthers.accept(new Report(tallies, tiers.stream().map(Tier::view).toList()));
        }
    }

    private List<Report> freshReports() {
        long now = clock.nanos();
        return others.values().stream()
                .filter(heard -> now - heard.at <= FRESH_NANOS)
                .map(Heard::report)
                .toList();
    }

    private boolean accountHolds(List<Report> reports) {
        return reports.size() >= servers - 1 && perSecond(ALL_KINDS) < BUSY_RATE;
    }

    /** Besides what is known, each other server may be sending one more just now, and some calls are on their way. */
    private int taken(Tier tier, List<Report> reports) {
        int excess = tier.excess.calls();
        for (Report report : reports) {
            excess = Math.max(excess, report.tiers.get(tier.index).excess);
        }
        return Math.min(ROOM, excess) + servers - 1 + (int) Math.sqrt(2 * perSecond(tier.kinds) * WAY_SECONDS);
    }

    private double perSecond(long kinds) {
        return lanes.stream()
                .filter(lane -> (kinds & 1L << lane.kind) != 0)
                .mapToDouble(lane -> lane.perSecond)
                .sum();
    }

    /** One kind of request's part in the account. */
    public final class Lane {
        private final int kind;
        private final IntSupplier booked;
        private final List<Tier> path;
        private int unreportedFirstAttempts;
        private int unreportedSent;
        private long sinceReview;
        private double perSecond;
        private boolean sendEarned;
        private long earnedAt;

        private Lane(int kind, IntSupplier booked) {
            this.kind = kind;
            this.booked = booked;
            this.path = tiers.stream().filter(tier -> tier.serves(kind)).toList();
        }

        /** Counts a first attempt, whether or not it is sent. */
        public void firstAttempt(long now) {
            unreportedFirstAttempts++;
            countFirstAttempt();
            sendEarned = true;
            earnedAt = now;
        }

        /** Counts any call that is passed on. */
        public void sent(long now) {
            if (sendEarned && now == earnedAt) {
                unreportedSent++;
                countSentWithIt();
            } else {
                boolean takesRoom = bound() && hasRoom(true);
                correct(1);
                if (takesRoom) {
                    report();
                }
            }
            sendEarned = false;
        }

        /** Takes back a call that was counted as {@link #sent}, and never left. */
        public void keptBack() {
            correct(-1);
        }

        /** Counts a call again that was held up on its way, and so has landed on top of later ones. */
        public void landedLate() {
            correct(1);
        }

        /**
         * Whether a call that its pacer releases may go on.
         *
         * @param due whether it holds a slot or is urgent. Any other leaves room for the slots.
         */
        public boolean hasRoom(boolean due) {
            if (!bound()) {
                return true;
            }
            List<Report> reports = freshReports();
            return path.stream()
                    .allMatch(tier ->
                            !tier.binds() || taken(tier, reports) + (due ? 0 : promised(tier, reports, false)) < ROOM);
        }

        /**
         * Whether a call that its pacer cannot pay for may go on. If so, send it at once.
         *
         * @param share the most retries per first attempt that its path allows
         * @param urgent whether it goes before the booked retries of its own kind
         */
        public boolean advances(double share, boolean urgent) {
            List<Report> reports = freshReports();
            if (perSecond >= LIGHT_RATE || !accountHolds(reports)) {
                return false;
            }
            double room = Math.rint(ROOM * share / RetryBudget.MAX_SHARE)
                    - path.stream()
                            .mapToInt(tier -> taken(tier, reports) + promised(tier, reports, urgent))
                            .max()
                            .orElseThrow();
            if (room < 1 || !inPace(room)) {
                return false;
            }
            bind();
            return true;
        }

        /** Whether a call may go on that has overdrawn its pacer without a slot. That is an advance too, and no book allows for it. */
        public boolean allowsOverdraft() {
            if (accountHolds(freshReports())) {
                bind();
            }
            return hasRoom(true);
        }

        private void bind() {
            for (Tier tier : path) {
                tier.ownUntil = tier.excess.firstAttempts() + Excess.SPAN;
                tier.bindsUntil = Math.max(tier.bindsUntil, tier.ownUntil);
            }
        }

        private int promised(Tier tier, List<Report> reports, boolean urgent) {
            return lanes.stream()
                    .filter(lane -> tier.serves(lane.kind) && !(urgent && lane.kind == kind))
                    .mapToInt(lane -> lane.booked.getAsInt()
                            + reports.stream()
                                    .mapToInt(report -> report.kinds.get(lane.kind).booked)
                                    .sum())
                    .sum();
        }

        private boolean inPace(double room) {
            long now = clock.nanos();
            pace.adjust(Math.max(LEAST_PACE, 2 * room / servers), Math.max(1, room / 2 / servers), now);
            return servers == 1 || pace.tryTake(now);
        }

        private boolean bound() {
            for (Tier tier : path) {
                if (tier.binds()) {
                    return true;
                }
            }
            return false;
        }

        private void correct(int calls) {
            unreportedSent += calls;
            countSent(calls);
        }

        private void countSent(int calls) {
            if (calls != 0) {
                path.forEach(tier -> tier.excess.sent(calls));
            }
        }

        private void countFirstAttempt() {
            sinceReview++;
            for (Tier tier : path) {
                tier.excess.firstAttempt();
            }
        }

        private void countSentWithIt() {
            for (Tier tier : path) {
                tier.excess.sentWithIt();
            }
        }

        private void count(Tally tally) {
            int earned = Math.min(tally.firstAttempts, Math.max(0, tally.sent));
            for (int left = tally.firstAttempts; left > 0; left--) {
                countFirstAttempt();
                if (left <= earned) {
                    countSentWithIt();
                }
            }
            countSent(tally.sent - earned);
        }

        private void reviewRate(long spanNanos) {
            perSecond -= (sinceReview * 1e9 / spanNanos - perSecond) * Math.expm1(-spanNanos / RATE_MEMORY_NANOS);
            sinceReview = 0;
        }

        private Tally takeTally() {
            var tally = new Tally(unreportedFirstAttempts, unreportedSent, booked.getAsInt());
            unreportedFirstAttempts = 0;
            unreportedSent = 0;
            return tally;
        }
    }
}
