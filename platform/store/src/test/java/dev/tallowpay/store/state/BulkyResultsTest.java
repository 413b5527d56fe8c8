package dev.tallowpay.store.state;

import static dev.tallowpay.store.api.Ops.add;
import static dev.tallowpay.store.api.Ops.scan;
import static dev.tallowpay.store.state.Build.applying;
import static dev.tallowpay.store.state.Build.closeKey;
import static dev.tallowpay.store.state.Build.lookUpKey;
import static dev.tallowpay.store.state.Build.once;
import static dev.tallowpay.store.state.Build.put;
import static dev.tallowpay.store.state.Build.total;
import static dev.tallowpay.store.state.Build.transaction;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.OnceKey;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.StoreResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A removal from the fullest cart is a command of 100 bytes with a result of 26 KB. An entry that filled the heap
 * would end all three replicas, and again at every restart.
 */
class BulkyResultsTest {
    private static final String OWNER = "shopper:ada";
    private static final int COMMANDS = 2_000;

    private final Replica replica;

    BulkyResultsTest(@TempDir Path folder) throws IOException {
        replica = new Replica(folder, 0, 1);
        Branch.Builder fill = applying();
        IntStream.range(0, 100).forEach(i -> fill.addMutations(put(i + "x".repeat(255), ByteString.EMPTY, 1, false)));
        replica.decide(transaction(OWNER, fill));
    }

    @AfterEach
    void close() {
        replica.close();
    }

    @Test
    void anEntryDefersWhatItHasNoRoomForAndStillDecidesTheRest() {
        List<StoreRequest> commands = new ArrayList<>();
        IntStream.range(0, COMMANDS).forEach(i -> commands.add(bulky("k" + i)));
        commands.add(transaction(OWNER, once("small"), applying(add(total(0, 0), 1))));

        List<StoreResponse> answers = replica.applyEntry(commands);

        assertThat(bytes(answers)).isLessThan(2 << 20);
        assertThat(answers.getLast().getDecision().getState()).isEqualTo(Decision.State.APPLIED);
        assertThat(answers.get(COMMANDS - 1).getDecision().getState()).isEqualTo(Decision.State.BACKLOGGED);
        assertThat(replica.balance(OWNER))
                .isEqualTo(answers.stream()
                        .filter(answer -> answer.getDecision().getState() == Decision.State.APPLIED)
                        .count());
        assertThat(replica.decide(commands.get(COMMANDS - 1)))
                .returns(Decision.State.APPLIED, Decision::getState)
                .returns(false, Decision::getReplayed);
    }

    @Test
    void replaysAndClosesOfOneKeyAreBoundedToo() {
        replica.decide(bulky("k"));

        assertThat(bytes(replica.applyEntry(Collections.nCopies(COMMANDS, bulky("k")))))
                .isLessThan(2 << 20);
        assertThat(bytes(replica.applyEntry(Collections.nCopies(COMMANDS, closeKey(OWNER, "k")))))
                .isLessThan(2 << 20);
        assertThat(replica.decide(lookUpKey(OWNER, "k")).getState()).isEqualTo(Decision.State.APPLIED);
    }

    @Test
    void writesThatFindTheSameStoreItOnceAndReplayItUntilTheLastExpires() throws IOException {
        StoreRequest.Builder request = bulky("").toBuilder();
        OnceKey.Builder key = request.getTransactionBuilder().getOnceBuilder().setExpires(true);
        Decision last = Decision.getDefaultInstance();
        for (int i = 0; i < COMMANDS; i++) {
            replica.pass(i == COMMANDS - 1 ? 10_000 : 0);
            key.setKey("k" + i);
            last = replica.decide(request.build());
        }
        replica.reopen();
        assertThat(replica.gauge("tallowpay_store_state_disk_bytes") / COMMANDS).isLessThan(300);

        replica.pass(OnceKeys.RETENTION_MILLIS - 5_000);
        IntStream.range(0, 3).forEach(_ -> replica.applyEntry(List.of()));
        assertThat(replica.decide(lookUpKey(OWNER, "k0")).getState()).isEqualTo(Decision.State.OPEN);
        assertThat(replica.decide(request.build()))
                .isEqualTo(last.toBuilder().setReplayed(true).build());
    }

    private static StoreRequest bulky(String key) {
        return transaction(OWNER, once(key), applying(add(total(0, 0), 1)).addReads(scan("", "", 100)));
    }

    private static int bytes(List<StoreResponse> answers) {
        return answers.stream().mapToInt(StoreResponse::getSerializedSize).sum();
    }
}
