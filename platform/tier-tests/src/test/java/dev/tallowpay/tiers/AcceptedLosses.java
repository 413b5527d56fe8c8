package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.files.Folders;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.store.api.AcceptLoss;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.OrderEntry;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Reconcile;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.cut.OrderRepair;
import dev.tallowpay.store.state.OrderSearch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The steps of {@code accept-loss}, in a world that has a ledger. */
final class AcceptedLosses {
    private static final Duration SETTLING = Duration.ofSeconds(3);

    private AcceptedLosses() {}

    /** For a shard that has just gone back. */
    static void accept(World world, Shard shard) {
        shard.elect();
        world.time.pass(SETTLING);
        shard.command(Command.newBuilder().setAcceptLoss(AcceptLoss.getDefaultInstance()));
        world.time.pass(SETTLING);
    }

    /** No slot may be on its way. Returns the entries that their owners go on without. */
    static List<OrderEntry> reconcile(World world, Path scratch) throws IOException {
        Path folder = Files.createTempDirectory(scratch, "cut");
        List<Path> cut = new ArrayList<>();
        for (Shard shard : world.shards) {
            cut.add(folder.resolve("group-" + cut.size()));
            var _ = shard.copyTo(cut.getLast());
        }
        List<OrderEntry> unsettled = new ArrayList<>();
        for (OrderRepair repair : new OrderSearch(cut, world.placement.shards()).repairs()) {
            for (OrderEntry entry : repair.restored()) {
                Answer answer =
                        tell(world, entry.getOwner(), Reconcile.newBuilder().setRestore(entry));
                assertThat(answer.hasDecision()).as("%s to %s", answer, entry).isTrue();
            }
            if (repair.hasLostItsPayment()) {
                Reconcile.Builder note = Reconcile.newBuilder();
                note.getLostPaymentsBuilder()
                        .addItemsBuilder()
                        .setOrder(repair.id())
                        .setMerchant(repair.merchant().getMerchant());
                tell(world, Names.shopper(repair.id().getShopper()), note);
            }
            unsettled.addAll(repair.unsettled());
        }
        Reconcile done = Reconcile.newBuilder().setDoneThroughMs(Long.MAX_VALUE).build();
        world.shards.forEach(shard -> shard.command(Command.newBuilder().setReconcile(done)));
        Folders.delete(folder);
        return unsettled;
    }

    private static Answer tell(World world, Party owner, Reconcile.Builder step) {
        Request request = Request.newBuilder()
                .setCommand(Command.newBuilder().setReconcile(step))
                .build();
        return Trusted.parse(
                Answer.parser(),
                world.shards.get(world.holderOf(Names.subject(owner))).serve(request.toByteArray()));
    }
}
