package dev.tallowpay.store.state;

import java.util.HashMap;
import java.util.Map;

/** The owners written to since the last save. A busy one is read and written once for many commands. */
final class Owners {
    private final Database database;
    private final Map<String, Owner> touched = new HashMap<>();

    Owners(Database database) {
        this.database = database;
    }

    Owner forWriting(String name) {
        return touched.computeIfAbsent(name, absent -> new Owner(database, absent));
    }

    /** Keeps nothing, so reads alone use no memory. */
    Owner forReading(String name) {
        Owner owner = touched.get(name);
        return owner == null ? new Owner(database, name) : owner;
    }

    int touched() {
        return touched.size();
    }

    void save() {
        touched.values().forEach(Owner::save);
        touched.clear();
    }
}
