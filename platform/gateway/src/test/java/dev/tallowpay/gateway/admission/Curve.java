package dev.tallowpay.gateway.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** How a stream of a {@link Day} rises and falls: stretches laid end to end from time zero. */
record Curve(List<Stretch> stretches) {
    /** The level goes in a straight line from the one to the other. */
    record Stretch(double startS, double endS, double from, double to) {
        double at(double second) {
            return from + (to - from) * (second - startS) / (endS - startS);
        }

        @Override
        public String toString() {
            return from == to
                    ? String.format(Locale.ROOT, "x%.2f to %.1f s", to, endS)
                    : String.format(Locale.ROOT, "ramp to x%.2f at %.1f s", to, endS);
        }
    }

    /** Lulls, gaps, spikes, sales, growing bursts and ramps, in any order. */
    static Curve ofShoppers(int seconds, RandomGenerator random) {
        var curve = new Curve(new ArrayList<>());
        curve.hold(1, random.nextDouble(3, 30));
        while (curve.endS() < seconds) {
            switch (random.nextInt(7)) {
                case 0 -> curve.hold(random.nextDouble(0.02, 0.5), random.nextDouble(2, 70));
                case 1 -> curve.hold(0, random.nextDouble(0.2, 5));
                case 2 -> curve.hold(random.nextDouble(2, 8), random.nextDouble(0.5, 5));
                case 3 -> curve.hold(random.nextDouble(2, 6), random.nextDouble(10, 40));
                case 4 -> curve.ramp(0.1 * Math.pow(60, random.nextDouble()), random.nextDouble(3, 40));
                case 5 -> {
                    double lastsS = random.nextDouble(1, 10);
                    double restsS = random.nextDouble(2, 30);
                    for (double level = random.nextDouble(2, 4); level < 8; level *= 1.5) {
                        curve.hold(level, lastsS);
                        curve.hold(1, restsS);
                    }
                }
                default -> curve.hold(1, random.nextDouble(5, 30));
            }
        }
        return curve;
    }

    /** Callers who all come in the same part of each period, as timers and long polls do. */
    static Curve ofTimers(int seconds, RandomGenerator random) {
        var curve = new Curve(new ArrayList<>());
        double periodS = random.nextDouble(1, 30);
        double busyS = periodS * random.nextDouble(0.05, 0.7);
        curve.hold(0, random.nextDouble(0.1, 20));
        while (curve.endS() < seconds) {
            curve.hold(1, busyS);
            curve.hold(0, periodS - busyS);
        }
        return curve;
    }

    /** A script that runs flat out, stops dead, and may go on later. */
    static Curve ofImport(int seconds, RandomGenerator random) {
        var curve = new Curve(new ArrayList<>());
        curve.hold(0, random.nextDouble(0.1, 40));
        while (curve.endS() < seconds) {
            curve.hold(1, random.nextDouble(3, 40));
            curve.hold(0, random.nextBoolean() ? random.nextDouble(0.5, 10) : seconds);
        }
        return curve;
    }

    double peak() {
        return stretches.stream().mapToDouble(Stretch::to).max().orElseThrow();
    }

    private double endS() {
        return stretches.isEmpty() ? 0 : stretches.getLast().endS;
    }

    private void hold(double level, double seconds) {
        stretches.add(new Stretch(endS(), endS() + seconds, level, level));
    }

    private void ramp(double level, double seconds) {
        stretches.add(new Stretch(endS(), endS() + seconds, stretches.getLast().to, level));
    }

    @Override
    public String toString() {
        return stretches.stream().map(Stretch::toString).collect(Collectors.joining(", "));
    }
}
