package dev.tallowpay.node;

import dev.tallowpay.files.RotatingKey;
import java.util.SortedMap;
import java.util.TreeMap;

/** The settings on which all nodes must agree, or an answer would depend on which of them gave it. */
public final class Terms {
    private Terms() {}

    /** By the names under which an operator finds them. */
    public static SortedMap<String, String> of(long openingCredit, int foundingShards, byte[] salt) {
        SortedMap<String, String> terms = new TreeMap<>();
        terms.put("opening_credit", Long.toString(openingCredit));
        terms.put("salt.key", RotatingKey.fingerprint(salt));
        terms.put("store groups at first", Integer.toString(foundingShards));
        return terms;
    }
}
