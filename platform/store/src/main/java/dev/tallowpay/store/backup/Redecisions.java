package dev.tallowpay.store.backup;

import dev.tallowpay.files.Folders;
import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.store.api.OrderTerms;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Checkout;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.recent.Recall;
import dev.tallowpay.store.requests.InvalidRequest;
import dev.tallowpay.store.requests.RequestChecks;
import dev.tallowpay.store.state.Entries;
import dev.tallowpay.store.state.StateMachine;
import dev.tallowpay.store.table.StorageException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Tells what became of the writes in entries of one timeline. A log has no answers, so this replays it from a base. */
final class Redecisions implements AutoCloseable {
    private final ArchivedLog log;
    private final int foundingGroups;
    private final Path scratch;
    private final AbandonedLog.Reader reader;

    /** The timeline's, oldest first, without those that have been tried. */
    private final List<BaseName> bases;

    private @Nullable LogReplay replay;

    Redecisions(ArchivedLog log, String timeline, int foundingGroups, Path scratch, AbandonedLog.Reader reader) {
        this.log = log;
        this.foundingGroups = foundingGroups;
        this.scratch = scratch;
        this.reader = reader;
        bases = new ArrayList<>(log.bases());
        bases.removeIf(base -> !base.timeline().equals(timeline));
    }

    /**
     * Leaves out replays, and attempts that left their keys as they were. Indexes must rise.
     *
     * @param earlierMs the group's time at an entry shortly before
     */
    void tell(long index, Entry entry, long earlierMs) throws IOException {
        Batch batch = Fence.open(entry.getPayload());
        List<byte[]> commands = Entries.commandsInTime(batch);
        try {
            StateMachine state = stateBefore(index);
            List<byte[]> answers = state == null ? List.of() : Entries.replay(state, entry, true);
            long timeMs = state == null ? Entries.timeAfter(earlierMs, batch) : state.timeMs();
            for (int i = 0; i < commands.size(); i++) {
                Command command = commandIn(commands.get(i));
                if (command.hasWrite()) {
                    tell(command.getWrite(), timeMs, state == null ? null : Answer.parseFrom(answers.get(i)));
                }
            }
        } catch (StorageException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private void tell(Write write, long timeMs, @Nullable Answer answer) throws IOException {
        if (answer == null || (answer.hasDecision() && !answer.getDecision().getReplayed())) {
            reader.take(new AbandonedWrite(
                    log.objects().group(),
                    timeMs,
                    write,
                    Optional.ofNullable(answer).map(Answer::getDecision),
                    amountOf(write)));
        }
    }

    @Override
    public void close() {
        if (replay != null) {
            replay.close();
            replay = null;
        }
    }

    /** Null if no base leads there. */
    private @Nullable StateMachine stateBefore(long index) throws IOException {
        if (replay != null && replay.state().appliedIndex() != index - 1) {
            close();
        }
        List<BaseName> earlier =
                bases.stream().filter(base -> base.index() < index).toList();
        bases.removeAll(earlier);
        for (BaseName base : earlier.reversed()) {
            if (replay == null) {
                replayFrom(base, index);
            }
        }
        return replay == null ? null : replay.state();
    }

    private void replayFrom(BaseName base, long index) throws IOException {
        Folders.delete(scratch);
        try {
            LogReplay begun = new LogReplay(log, base, foundingGroups, scratch);
            replay = begun;
            begun.until(log.chunksBetween(base, index - 1), _ -> begun.state().appliedIndex() == index - 1);
            if (begun.state().appliedIndex() != index - 1) {
                close();
            }
        } catch (DamagedArchiveException e) {
            close();
            reader.miss(String.valueOf(e.getMessage()));
        }
    }

    private static Command commandIn(byte[] request) {
        try {
            return RequestChecks.parse(request).getCommand();
        } catch (InvalidRequest turnedDownWhenApplied) {
            return Command.getDefaultInstance();
        }
    }

    private OptionalLong amountOf(Write write) throws IOException {
        return switch (write.getKindCase()) {
            case CHECKOUT -> OptionalLong.of(totalOf(write.getCheckout()));
            case REFER -> OptionalLong.of(write.getRefer().getAmount());
            case TOP_UP -> OptionalLong.of(write.getTopUp().getAmount());
            case PAYOUT -> OptionalLong.of(write.getPayout().getAmount());
            case REFUND -> OptionalLong.of(write.getRefund().getAmount());
            case BOOK_LOSS -> OptionalLong.of(write.getBookLoss());
            case CAPTURE, VOID_HOLD, FUND ->
                write.getCapture().hasAmount()
                        ? OptionalLong.of(write.getCapture().getAmount())
                        : totalOfOrder(write);
            default -> OptionalLong.empty();
        };
    }

    private OptionalLong totalOfOrder(Write write) throws IOException {
        OrderId order = Recall.orderOf(write);
        if (replay == null || order == null) {
            return OptionalLong.empty();
        }
        Request query = Request.newBuilder()
                .setQuery(Query.newBuilder().setOwner(write.getOwner()).setOrder(order))
                .build();
        Answer answer = Answer.parseFrom(replay.state().read(query.toByteArray(), 0));
        var sale = answer.getFindings().getOrder().getSale().getEntry();
        return answer.hasFindings() ? OptionalLong.of(OrderTerms.totalOf(sale)) : OptionalLong.empty();
    }

    private static long totalOf(Checkout checkout) {
        return checkout.hasTerms()
                ? checkout.getTerms().getTotal()
                : checkout.getLinesList().stream()
                        .mapToLong(line -> line.getPrice() * line.getQuantity())
                        .sum();
    }
}
