package dev.tallowpay.store.cut;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.SaleLines;
import dev.tallowpay.store.api.cut.Comparison;
import dev.tallowpay.store.api.cut.Pinned;
import dev.tallowpay.store.api.cut.Sales;
import dev.tallowpay.store.api.cut.Sums;
import dev.tallowpay.store.api.v4.Recount;
import dev.tallowpay.store.rows.Balance;
import dev.tallowpay.store.state.SavedState;
import dev.tallowpay.store.state.StateFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;

/** One shard's part of a cut: a checkpoint, and the questions that it answers. All of them wait for the disk. */
record Pin(Path folder, PinFiles files, long index, int shard, int foundingShards) {
    Pinned describe(long timeMs, int lastGroup) throws IOException {
        Pinned.Builder pinned = Pinned.newBuilder().setIndex(index);
        try (SavedState state = open()) {
            if (state.timeMs() > timeMs) {
                throw new IOException("the cut's time had passed before the replica heard of it");
            }
            pinned.addAllFiles(files.list(state.historyName()));
            IntStream.rangeClosed(0, lastGroup).mapToObj(state::recollectionOf).forEach(pinned::addRecollections);
        }
        return pinned.build();
    }

    /** Takes what each group recollects of this one, by its number. That is empty for one that is not in the cut. */
    Comparison compare(List<ByteString> recollections) throws IOException {
        try (SavedState state = open()) {
            if (state.partners().anyMatch(partner -> others(recollections).noneMatch(other -> other == partner))) {
                throw new IOException("the cluster has grown to more store groups than this folder's topology has");
            }
            return Comparison.newBuilder()
                    .addAllWitnesses(others(recollections)
                            .filter(other -> !state.holds(other, recollections.get(other)))
                            .boxed()
                            .toList())
                    .build();
        }
    }

    /** Gives up if its thread is interrupted. */
    Sums sum(List<ByteString> recollections) throws IOException {
        Map<String, Tally> balances = new HashMap<>();
        Tally inTransit = new Tally();
        try (SavedState state = open()) {
            state.balances(recollections, (owner, account) -> {
                if (Thread.currentThread().isInterrupted()) {
                    throw new CancellationException("nobody waits for the sums");
                }
                balances.computeIfAbsent(owner.substring(0, Math.max(0, owner.indexOf(':'))), _ -> new Tally())
                        .add(Balance.whole(account));
                if (account.getHeld() != 0) {
                    balances.computeIfAbsent("held", _ -> new Tally()).add(account.getHeld());
                }
            });
            others(recollections)
                    .forEach(other -> state.creditsInTransit(other, recollections.get(other), inTransit::add));
            state.feesOwed(recollections, inTransit::add);
        }
        Sums.Builder sums = Sums.newBuilder().setFinished(true).setInTransit(inTransit.toSum());
        balances.forEach((kind, tally) -> sums.putBalances(kind, tally.toSum()));
        return sums.build();
    }

    Recount inDoubt() throws IOException {
        try (SavedState state = open()) {
            return SalesCount.inDoubt(state);
        }
    }

    Sales count(Recount products, List<ByteString> recollections) throws IOException {
        try (SavedState state = open();
                OutputStream lines = new BufferedOutputStream(Files.newOutputStream(folder.resolve(SaleLines.FILE)))) {
            return SalesCount.of(products, state, recollections, files::chunk, lines);
        }
    }

    Sales listOrders(BitSet seconds, List<ByteString> recollections) throws IOException {
        try (SavedState state = open()) {
            return OrderLists.list(seconds, state, recollections, files::chunk, folder);
        }
    }

    private SavedState open() throws IOException {
        StateFiles.verifyPosition(folder, index);
        return SavedState.open(folder, shard, foundingShards);
    }

    private IntStream others(List<ByteString> recollections) {
        return IntStream.range(0, recollections.size())
                .filter(other -> other != shard && !recollections.get(other).isEmpty());
    }
}
