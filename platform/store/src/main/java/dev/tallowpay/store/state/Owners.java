package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Shelves;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds owners: among those touched since the last save, then in the cache, then in the table. A busy
 * owner is parsed and written once for many commands.
 */
final class Owners {
    /** Few enough that they die young, and are still in the processor's cache when saved. */
    private static final int MANY = 256;

    private final Storage storage;
    private final Accounts accounts;
    private final Statements statements;
    private final String shelf;
    private final Map<String, Owner> touched = new HashMap<>();

    Owners(Storage storage, Accounts accounts, Statements statements, String shelf) {
        this.shelf = shelf;
        this.storage = storage;
        this.accounts = accounts;
        this.statements = statements;
    }

    Owner forWriting(String asked) {
        String name = storedName(asked);
        Owner owner = touched.get(name);
        if (owner == null) {
            owner = load(name);
            touched.put(name, owner);
        }
        return owner;
    }

    /** Keeps no objects, so reads alone never make a save due. */
    Owner forReading(String asked) {
        String name = storedName(asked);
        Owner owner = touched.get(name);
        return owner == null ? load(name) : owner;
    }

    /** No caller may still hold an owner. */
    void saveIfMany() {
        if (touched.size() >= MANY) {
            save();
        }
    }

    void save() {
        touched.values().forEach(Owner::save);
        touched.clear();
    }

    private String storedName(String name) {
        return Shelves.isShelf(name) ? shelf : name;
    }

    private Owner load(String name) {
        return new Owner(storage, accounts, statements, name);
    }
}
