package dev.tallowpay.gateway.admission;

import dev.tallowpay.rpc.Flow;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The traffic of a few minutes at a healthy cluster, as a seed draws it. {@link SimulatedDay} plays it. */
record Day(long seed, int gateways, List<Stream> streams) {
    /** Who sends a stream, and what. */
    enum Sender {
        /** Our client, with its default deadline. */
        OURS_WAITING(Flow.PAYMENT, Stamp.TRUE, 21),
        OURS_BRIEF(Flow.PAYMENT, Stamp.TRUE, 2),
        /** Our client on a link that takes 150 to 600 ms each way. */
        OURS_FAR(Flow.PAYMENT, Stamp.TRUE, 21),
        /** Our client before an answer has corrected its clock, which is up to 10 s off. */
        OURS_WRONG_CLOCK(Flow.PAYMENT, Stamp.WRONG_CLOCK, 21),
        /** As the manual's examples: a UUIDv7 key, a deadline of 30 s, and no {@code Attempt}. */
        KEYED_WAITING(Flow.PAYMENT, Stamp.TRUE, 30),
        KEYED_BRIEF(Flow.PAYMENT, Stamp.TRUE, 2),
        /** Its UUIDv7 key is an order number, made up to ten minutes before the request. */
        OLD_KEYS(Flow.PAYMENT, Stamp.OLD_KEY, 2),
        PLAIN(Flow.PAYMENT, Stamp.NONE, 2),
        /** The same few thousand reads, again and again. */
        POLLS(Flow.ACCOUNT, Stamp.NONE, 30),
        /** One merchant's script. */
        IMPORT(Flow.CATALOG, Stamp.NONE, 2);

        final Flow flow;
        final Stamp stamp;
        final int deadlineS;

        Sender(Flow flow, Stamp stamp, int deadlineS) {
            this.flow = flow;
            this.stamp = stamp;
            this.deadlineS = deadlineS;
        }

        boolean ours() {
            return compareTo(OURS_WRONG_CLOCK) <= 0;
        }
    }

    /** What a request says of when it began. */
    enum Stamp {
        TRUE,
        WRONG_CLOCK,
        OLD_KEY,
        NONE
    }

    /** @param perSecond its rate where the curve is at 1 */
    record Stream(Sender sender, int perSecond, Curve curve) {
        @Override
        public String toString() {
            return "%s, %s a second: %s".formatted(sender, perSecond, curve);
        }
    }

    static final int SECONDS = 150;

    private static final int[] FLEETS = {1, 2, 2, 3, 4, 8, 12};
    private static final List<Sender> TRULY_DATED =
            List.of(Sender.OURS_WAITING, Sender.OURS_BRIEF, Sender.KEYED_WAITING, Sender.KEYED_BRIEF);
    private static final List<Sender> AWKWARD = List.of(Sender.OURS_FAR, Sender.OURS_WRONG_CLOCK, Sender.OLD_KEYS);

    static Day of(long seed) {
        var random = new SplittableRandom(seed);
        int gateways = FLEETS[random.nextInt(FLEETS.length)];
        double perSecond = 20 * Math.pow(50, random.nextDouble());
        Curve ofAll = Curve.ofShoppers(SECONDS, random);
        List<Stream> streams = new ArrayList<>();
        var shoppers = new Object() {
            // Most rise and fall together.
            void add(Sender sender, double mostShare) {
                Curve curve = random.nextInt(4) == 0 ? Curve.ofShoppers(SECONDS, random) : ofAll;
                streams.add(
                        new Stream(sender, (int) Math.ceil(perSecond * mostShare * random.nextDouble(0.1, 1)), curve));
            }
        };
        for (int count = 1 + random.nextInt(2); count > 0; count--) {
            shoppers.add(TRULY_DATED.get(random.nextInt(TRULY_DATED.size())), 1);
        }
        if (random.nextBoolean()) {
            shoppers.add(Sender.PLAIN, 1);
        }
        for (Sender sender : AWKWARD) {
            if (random.nextInt(3) == 0) {
                shoppers.add(sender, 0.25);
            }
        }
        if (random.nextBoolean()) {
            streams.add(new Stream(Sender.POLLS, random.nextInt(50, 2000), Curve.ofTimers(SECONDS, random)));
        }
        if (random.nextBoolean()) {
            streams.add(new Stream(Sender.IMPORT, random.nextInt(200, 4000), Curve.ofImport(SECONDS, random)));
        }
        return new Day(seed, gateways, List.copyOf(streams));
    }

    Day without(Stream stream) {
        return new Day(
                seed,
                gateways,
                streams.stream().filter(each -> !each.equals(stream)).toList());
    }

    /** No moment has more requests a second. */
    double peak() {
        return streams.stream()
                .mapToDouble(stream -> stream.perSecond * stream.curve.peak())
                .sum();
    }

    @Override
    public String toString() {
        var text = new StringBuilder("Day %s, at %s gateways".formatted(seed, gateways));
        streams.forEach(stream -> text.append("\n  ").append(stream));
        return text.toString();
    }
}
