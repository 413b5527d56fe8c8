package dev.tallowpay.store.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.KeyRef;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.state.records.KeyRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The once-keys that format 1 stored with the spaces that came around them. Whoever leaves the spaces out means the same
 * key. Only reads use this: a command must do the same on a replica of any release, so the leader asks before it writes.
 * For the same reason, spaces that are meant are told by a {@link #markOf mark} that every release stores alike.
 */
public final class OldSpellings {
    private static final String FACT = "padded_keys";
    private static final String ORIGIN = "format_1_data";
    private static final byte SPACE = ' ';

    /** No caller's key has it, as it is not printable. It sorts first, so a move brings a mark before its key. */
    private static final char MARK = 1;

    /** A few milliseconds of the applying thread. */
    private static final int KEYS_PER_STEP = 4096;

    private static final int SLOTS_PER_STEP = 256;

    private final Table table;
    private final Origins origins;

    /** How far the search has come that lets a shard without such keys do without asking. */
    private int slot;

    private byte[] from = {};
    private int stepKeys;
    private boolean found;

    OldSpellings(Table table, Origins origins) {
        this.table = table;
        this.origins = origins;
    }

    /** Whether a state with this status may have such keys. */
    public static boolean possibleIn(Map<String, Object> status) {
        return status.isEmpty() || status.containsKey(FACT);
    }

    /** Whether a state with this status would take a new key with spaces for an old one, unless it is marked. */
    public static boolean needsMarks(Map<String, Object> status) {
        return status.isEmpty() || status.containsKey(ORIGIN);
    }

    /** If the key has spaces around it: the key to close before it is settled, to say that they are part of it. */
    public static Optional<KeyRef> markOf(KeyRef key) {
        return isPadded(key.getKey())
                ? Optional.of(key.toBuilder()
                        .setKey(MARK + key.getKey())
                        .clearRequestId()
                        .build())
                : Optional.empty();
    }

    /** A state that was built from a log of format 1 has such keys too, though it never was in that format. */
    void expect() {
        if (!origins.accountsInHeads()) {
            origins.expectAccountsInHeads();
        }
    }

    /** Call for each key that is put in the table. */
    void noteSettled(byte[] ownerKey, byte[] storageKey) {
        found |= isOld(ownerKey, storageKey);
    }

    private static boolean isPadded(String key) {
        return key.startsWith(" ") || key.endsWith(" ");
    }

    private static boolean isPadded(byte[] ownerKey, byte[] storageKey) {
        return storageKey.length > ownerKey.length
                && storageKey[ownerKey.length] != MARK
                && (storageKey[ownerKey.length] == SPACE || storageKey[storageKey.length - 1] == SPACE);
    }

    /** The old spellings of a key that has no spaces around it. Those that were applied come first. */
    List<String> of(Owner owner, String key) {
        if (!possible() || isPadded(key)) {
            return List.of();
        }
        List<Map.Entry<String, KeyRecord>> spellings = new ArrayList<>();
        String lead = "";
        do {
            collect(owner, lead + key, spellings);
            lead += " ";
        } while (anyBeginsWith(owner, lead));
        return spellings.stream()
                .sorted(Comparator.comparing(spelling -> !wasApplied(spelling.getValue())))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Takes a step of the search. */
    void search() {
        try {
            step();
        } catch (StorageException e) {
            if (!StateFiles.isDamage(e)) {
                throw e;
            }
            // It is for the scrub to have that repaired.
            found = true;
        }
    }

    private void step() {
        stepKeys = 0;
        for (int step = 0; step < SLOTS_PER_STEP && possible() && !found && stepKeys < KEYS_PER_STEP; step++) {
            table.scan(StorageKeys.onceKeysOf(slot), from, (key, _) -> {
                found = isOld(StorageKeys.ownerOf(key), key);
                from = StorageKeys.successor(key);
                return !found && ++stepKeys < KEYS_PER_STEP;
            });
            if (!found && stepKeys < KEYS_PER_STEP) {
                slot++;
            }
        }
    }

    /** Slots from another shard may bring such keys. */
    void searchAgain() {
        slot = 0;
        from = new byte[0];
    }

    void addTo(Map<String, Object> facts) {
        if (origins.accountsInHeads()) {
            facts.put(ORIGIN, true);
        }
        if (possible()) {
            facts.put(FACT, found ? "found" : "searching");
        }
    }

    private boolean possible() {
        return origins.accountsInHeads() && (found || slot < Placement.SLOTS);
    }

    /** A space sorts before every other character of a key, so the spellings that only add spaces follow the stem at once. */
    private void collect(Owner owner, String stem, List<Map.Entry<String, KeyRecord>> into) {
        byte[] prefix = StorageKeys.onceKey(owner.key(), stem);
        table.scan(prefix, prefix, (key, value) -> {
            String spelling = spellingOf(owner.key(), key);
            if (!spelling.substring(stem.length()).isBlank()) {
                return false;
            }
            if (isOld(owner.key(), key)) {
                into.add(Map.entry(spelling, Records.parse(KeyRecord.parser(), value)));
            }
            return true;
        });
    }

    private boolean anyBeginsWith(Owner owner, String start) {
        byte[] prefix = StorageKeys.onceKey(owner.key(), start);
        boolean[] any = {false};
        table.scan(prefix, prefix, (_, _) -> {
            any[0] = true;
            return false;
        });
        return any[0];
    }

    private boolean isOld(byte[] ownerKey, byte[] storageKey) {
        return isPadded(ownerKey, storageKey)
                && !StorageKeys.isSharedReads(storageKey)
                && table.get(StorageKeys.onceKey(ownerKey, MARK + spellingOf(ownerKey, storageKey))) == null;
    }

    private static String spellingOf(byte[] ownerKey, byte[] storageKey) {
        return new String(storageKey, ownerKey.length, storageKey.length - ownerKey.length, UTF_8);
    }

    private static boolean wasApplied(KeyRecord record) {
        return Records.parse(Decision.parser(), record.getDecision()).getState() == Decision.State.APPLIED;
    }
}
