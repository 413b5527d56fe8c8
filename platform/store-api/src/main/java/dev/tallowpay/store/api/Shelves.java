package dev.tallowpay.store.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.stream.IntStream;

/**
 * Each shard has one owner that belongs to no slot: its shelf, with the prices of all its merchants. A row's name is a
 * merchant's id, a zero byte and more, and the row moves with that merchant. Change a shelf only by puts that are
 * published, in transactions of that merchant. All of this is part of the on-disk format.
 */
public final class Shelves {
    /** Any name that begins like this means the shelf of the shard that is asked. */
    public static final String OWNER = "catalog:";

    private Shelves() {}

    public static boolean isShelf(String owner) {
        return owner.startsWith(OWNER);
    }

    /** The name that a shard stores its shelf under. */
    public static String storedName(int shard, Placement founding) {
        return shard >= founding.shards()
                ? OWNER
                : IntStream.iterate(0, n -> n + 1)
                        .mapToObj(n -> OWNER + n)
                        .filter(name -> founding.shardOf(name) == shard)
                        .findFirst()
                        .orElseThrow();
    }

    public static int slotOfRow(String row) {
        return Placement.slotOf(("merchant:" + row.substring(0, Math.max(0, row.indexOf(0)))).getBytes(UTF_8));
    }
}
