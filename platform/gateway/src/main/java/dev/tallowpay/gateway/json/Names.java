package dev.tallowpay.gateway.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;

/** The members that a reader expects of an object, spelled out beforehand. Names are ASCII, and need no escapes. */
public final class Names {
    static final Names NONE = new Names();

    private final String[] names;
    private final byte[][] quoted;

    public Names(String... names) {
        this.names = names.clone();
        this.quoted = List.of(names).stream()
                .map(name -> ('"' + name + '"').getBytes(US_ASCII))
                .toArray(byte[][]::new);
    }

    public int size() {
        return names.length;
    }

    public String get(int index) {
        return names[index];
    }

    /** Negative if it is none of them. */
    public int indexOf(String name) {
        int index = names.length - 1;
        while (index >= 0 && !names[index].equals(name)) {
            index--;
        }
        return index;
    }

    byte[] quoted(int index) {
        return quoted[index];
    }

    @Override
    public String toString() {
        return List.of(names).toString();
    }
}
