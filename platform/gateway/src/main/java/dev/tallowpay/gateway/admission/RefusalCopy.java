package dev.tallowpay.gateway.admission;

import dev.tallowpay.gateway.admission.Neighbours.Topic;
import dev.tallowpay.overload.RefusedKeys;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Peer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;

/**
 * Gives a gateway that starts the {@link RefusedKeys} of a neighbour, a part at a time. Without them it would take every
 * unmarked retry that is on its way for a first attempt.
 */
final class RefusalCopy {
    /** Each takes about a millisecond to list, and is under a megabyte. */
    private static final int PARTS = 16;

    /** A part that has not come by then is asked of the next neighbour. */
    private static final Duration ASK_AGAIN = Duration.ofMillis(25);

    /** The keys are worth this wait and no more. If no neighbour is up, nobody has them. */
    private static final Duration GIVE_UP = Duration.ofMillis(500);

    private final Loop loop;
    private final Neighbours neighbours;
    private final RefusedKeys keys;
    private Runnable whenDone = () -> {};
    private int nextPart = PARTS;
    private int source;

    RefusalCopy(Loop loop, Neighbours neighbours, RefusedKeys keys) {
        this.loop = loop;
        this.neighbours = neighbours;
        this.keys = keys;
        neighbours.listen(Topic.PART_WANTED, (from, request) -> give(from, request.get()));
        neighbours.listen(Topic.PART, (_, part) -> take(part));
    }

    /** Runs {@code done} once, with the keys or without. */
    void fetch(Runnable done) {
        whenDone = done;
        nextPart = 0;
        loop.after(GIVE_UP, this::finish);
        ask();
    }

    private void ask() {
        int part = nextPart;
        List<Peer> row = neighbours.grid().row();
        if (row.isEmpty()) {
            finish();
            return;
        }
        Peer neighbour = row.get(source % row.size());
        neighbours.send(
                List.of(neighbour), Topic.PART_WANTED, ByteBuffer.allocate(1).put((byte) part));
        loop.after(ASK_AGAIN, () -> {
            if (nextPart == part) {
                source++;
                ask();
            }
        });
    }

    private void give(Peer to, byte part) {
        ByteBuffer records = ByteBuffer.allocate(1 + RefusalGossip.REMEMBERED / PARTS * RefusalRecords.BYTES);
        records.put(part);
        keys.list(part, PARTS, (intention, booked, at) -> RefusalRecords.write(records, intention, booked, at));
        neighbours.send(List.of(to), Topic.PART, records);
    }

    private void take(ByteBuffer part) {
        if (part.get() != nextPart) {
            return;
        }
        RefusalRecords.read(part, keys::learn);
        if (++nextPart < PARTS) {
            ask();
        } else {
            finish();
        }
    }

    private void finish() {
        Runnable done = whenDone;
        whenDone = () -> {};
        nextPart = PARTS;
        done.run();
    }
}
