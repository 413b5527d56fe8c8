package dev.tallowpay.rpc;

import java.util.Locale;

/** The four kinds of node, in the order that a checkout visits them. */
public enum Tier {
    GATEWAY,
    PRICING,
    LEDGER,
    STORE;

    private final String label = name().toLowerCase(Locale.ROOT);

    /** The name used in files, metrics and node names. */
    public String label() {
        return label;
    }
}
