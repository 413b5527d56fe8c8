package dev.tallowpay.store.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.raft.wire.Entry;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.format.UnknownFormatException;
import dev.tallowpay.store.requests.RecordRun;
import dev.tallowpay.store.requests.RequestChecks;
import dev.tallowpay.store.state.Build;
import dev.tallowpay.store.state.Entries;
import dev.tallowpay.store.state.RocksStateMachine;
import dev.tallowpay.store.state.StateMachine;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EntriesTest {
    /** Field 40 of a request, and empty. */
    private static final ByteString UNKNOWN_COMMAND = ByteString.fromHex("c20200");

    private final StateMachine state;

    EntriesTest(@TempDir Path dir) throws IOException {
        state = RocksStateMachine.open(dir, 0, 1, new PrometheusRegistry());
    }

    @AfterEach
    void close() {
        state.close();
    }

    @Test
    void nothingOfAnEntryIsAppliedIfItsLeaderKnewMore() {
        assertThatThrownBy(() -> apply(
                        KnownCommands.NEWEST_FORMAT + 1,
                        TestShard.increment("other").toByteString()))
                .isInstanceOf(UnknownFormatException.class)
                .hasMessageContaining("entry 1 of the log is in format " + (KnownCommands.NEWEST_FORMAT + 1));
        assertThatThrownBy(() -> apply(4, UNKNOWN_COMMAND))
                .isInstanceOf(UnknownFormatException.class)
                .hasMessageContaining("field 40 of Request");

        assertThatThrownBy(() ->
                        apply(4, TestShard.increment("other").toByteString().concat(UNKNOWN_COMMAND)))
                .isInstanceOf(UnknownFormatException.class)
                .hasMessageContaining("field 40 of Request");

        assertThat(state.appliedIndex()).isZero();
        assertThat(state.format()).isEqualTo(4);
    }

    @Test
    void whatALeaderOfAnEarlierBuildLetThroughStopsNobody() throws IOException {
        assertThat(Answer.parseFrom(apply(0, UNKNOWN_COMMAND).getLast()).hasInvalid())
                .isTrue();
    }

    @Test
    void aRecordGetsItsPreambleFromAnEarlierOneEvenIfThatCameTooLate() {
        List<Request> sent = LongStream.of(5, 5, 5, 6, 6)
                .mapToObj(credit -> Build.transfer("shopper:a", "k", "merchant:m", 1).toBuilder()
                        .setOpeningCredit(credit)
                        .build())
                .toList();
        state.enterFormat(KnownCommands.RECORD_FORMAT);
        Batch.Builder batch = Batch.newBuilder().addAllDeadlineMicros(List.of(0L, 1L, 1L, 1L, 1L));
        RecordRun run = new RecordRun();
        sent.forEach(request ->
                batch.addCommands(run.shorten(NotInMemory.await(() -> state.prepare(request.toByteArray(), false)))));

        int whole = batch.getCommands(0).size();
        assertThat(batch.getCommandsList())
                .map(command -> command.size() < whole)
                .containsExactly(false, true, true, false, true);
        assertThat(Entries.commandsInTime(batch.build()))
                .map(command -> RequestChecks.parse(command).toBuilder()
                        .clearSearchedBefore()
                        .build())
                .isEqualTo(sent.subList(1, sent.size()));
    }

    private List<byte[]> apply(int format, ByteString lastCommand) {
        Batch batch = Batch.newBuilder()
                .setFormat(format)
                .addAllCommands(List.of(TestShard.increment("k").toByteString(), lastCommand))
                .addAllDeadlineMicros(List.of(1L, 1L))
                .build();
        Entry entry =
                Entry.newBuilder().setTerm(1).setPayload(batch.toByteString()).build();
        return Entries.apply(state, 1, entry, batch, true);
    }
}
