package dev.tallowpay.harness.scenario;

import dev.tallowpay.cluster.yaml.YamlValue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads rates, which are requests a second or a percentage of the cluster's capacity. */
final class Rates {
    private static final Pattern PERCENT = Pattern.compile("([0-9]{1,4}(?:\\.[0-9]{1,6})?) ?%");
    private static final double NOMINAL_CAPACITY = 1_000;

    private final double capacityPerS;
    private boolean usedCapacity;

    Rates(double capacityPerS) {
        this.capacityPerS = capacityPerS;
    }

    /** For finding mistakes before capacity is measured, and where only proportions matter. */
    static Rates nominal() {
        return new Rates(NOMINAL_CAPACITY);
    }

    double perSecond(YamlValue value) {
        if (!value.asString().contains("%")) {
            return value.asDouble(0, 1e8);
        }
        Matcher percent = PERCENT.matcher(value.asString());
        if (!percent.matches()) {
            throw value.error("expected requests a second, or a share of capacity such as 70%");
        }
        usedCapacity = true;
        return Double.parseDouble(percent.group(1)) / 100 * capacityPerS;
    }

    boolean usedCapacity() {
        return usedCapacity;
    }
}
