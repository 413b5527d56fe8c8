package dev.tallowpay.store.replica;

import dev.tallowpay.rpc.Console;
import dev.tallowpay.rpc.Roster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/**
 * A replica's side of {@code replace}. The command {@code replace SEAT GENERATION} says that the seat's holders before
 * that generation are lost.
 *
 * @param replaceBy takes the successor's number
 * @param rest answers every other command
 */
record SeatConsole(IntConsumer replaceBy, Console rest) implements Console {
    @Override
    public CompletableFuture<byte[]> answer(List<String> words) {
        if (!words.getFirst().equals("replace")) {
            return rest.answer(words);
        }
        int seat = words.size() == 3 ? Integer.parseInt(words.get(1)) : -1;
        int generation = words.size() == 3 ? Integer.parseInt(words.get(2)) : 0;
        if (seat < 0 || seat >= Roster.REPLICAS || generation < 1) {
            throw new IllegalArgumentException("replace takes a seat from 0 to 2, and a generation from 1: " + words);
        }
        replaceBy.accept(Holders.of(seat, generation));
        return CompletableFuture.completedFuture(new byte[0]);
    }
}
