package dev.tallowpay.gateway.json;

import dev.tallowpay.gateway.bytes.Literal;
import java.util.List;

/** The members that a reader expects of an object, spelled out beforehand. Names are ASCII, and need no escapes. */
public final class Names {
    static final Names NONE = new Names();

    private final String[] names;
    private final Literal[] spelled;

    public Names(String... names) {
        this.names = names.clone();
        this.spelled = List.of(names).stream()
                .map(name -> new Literal('"' + name + "\":"))
                .toArray(Literal[]::new);
    }

    public int size() {
        return names.length;
    }

    public String get(int index) {
        return names[index];
    }

    /** Negative if it is none of them. */
    @SuppressWarnings("ReferenceEquality") // A cursor returns these very strings, unless the name was spelled oddly.
    public int indexOf(String name) {
        for (int same = 0; same < names.length; same++) {
            if (names[same] == name) {
                return same;
            }
        }
        int index = names.length - 1;
        while (index >= 0 && !names[index].equals(name)) {
            index--;
        }
        return index;
    }

    /** In quotes, and with its colon. */
    Literal spelled(int index) {
        return spelled[index];
    }

    @Override
    public String toString() {
        return List.of(names).toString();
    }
}
