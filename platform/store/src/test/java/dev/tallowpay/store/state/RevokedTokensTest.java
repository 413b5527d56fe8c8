package dev.tallowpay.store.state;

import static dev.tallowpay.store.state.Build.about;
import static dev.tallowpay.store.state.Build.party;
import static dev.tallowpay.store.state.Build.query;
import static dev.tallowpay.store.state.Build.seal;
import static dev.tallowpay.store.state.Build.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.RevocationLists;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.CloseKey;
import dev.tallowpay.store.api.v4.CreditQuery;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.RevocationList;
import dev.tallowpay.store.api.v4.Revocations;
import dev.tallowpay.store.api.v4.RevocationsQuery;
import dev.tallowpay.store.api.v4.Warrant;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.format.KnownCommands;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevokedTokensTest {
    private static final String ANN = "shopper:ann";

    @Test
    void aRevocationAndItsKeyOutliveASealAndARestart(@TempDir Path dir) throws IOException {
        try (Replica shard = new Replica(dir, 0, 1)) {
            long beforeS = shard.ask(revoke("operator:o", ANN))
                    .getDecision()
                    .getApplied()
                    .getRevokedBeforeS();
            Revocations first = changedAfter(shard, 0);
            shard.ask(seal());
            shard.reopen();

            Answer replay = shard.ask(revoke("operator:o", ANN));
            assertThat(replay.getDecision().getReplayed()).isTrue();
            assertThat(replay.getDecision().getApplied().getRevokedBeforeS()).isEqualTo(beforeS);
            assertThat(changedAfter(shard, 0)).isEqualTo(first);
            assertThat(first.getListsMap()).containsEntry(Placement.slotOf(ANN), RevocationLists.of(ANN, beforeS));
            assertThat(changedAfter(shard, first.getThrough()).getListsMap()).isEmpty();
            assertThat(hasArrived(shard, beforeS)).isTrue();
            assertThat(hasArrived(shard, beforeS + 1)).isFalse();
        }
    }

    @Test
    void onlyAnOperatorRevokesAndOnlyAParty(@TempDir Path dir) throws IOException {
        try (Replica shard = new Replica(dir, 0, 1)) {
            assertThat(shard.ask(revoke("merchant:m", ANN)).hasInvalid()).isTrue();
            assertThat(shard.ask(revoke("operator:o", "shopper:")).hasInvalid()).isTrue();
            assertThat(changedAfter(shard, 0).getLatest()).isZero();
        }
    }

    @Test
    void aFullListSpillsItsEarliestAndForgetsNoneInWhateverOrderItIsMade() {
        int count = 3 * RevocationLists.MOST_SUBJECTS;
        List<Integer> times =
                new ArrayList<>(IntStream.rangeClosed(1, count).boxed().toList());
        Set<RevocationList> made = new HashSet<>();
        for (int order = 0; order < 3; order++) {
            Map<Long, Long> spilled = new HashMap<>();
            RevocationList list = times.stream()
                    .map(time -> RevocationLists.of("shopper:" + time, time))
                    .reduce((one, other) ->
                            RevocationLists.merge(one, other, RevocationLists.MOST_SUBJECTS, spilled::put))
                    .orElseThrow();
            LongUnaryOperator rows = hash -> spilled.getOrDefault(hash, 0L);

            assertThat(list.getSubjectsCount()).isEqualTo(RevocationLists.MOST_SUBJECTS);
            assertThat(times).allMatch(time -> RevocationLists.revokedBeforeS(list, rows, "shopper:" + time) == time);
            assertThat(RevocationLists.revokedBeforeS(list, rows, ANN)).isZero();
            made.add(list);
            Collections.shuffle(times, new Random(order));
        }
        assertThat(made).hasSize(1);
    }

    @Test
    void untilFormat8ALeaderLeavesWarrantsOutAndAFullListHoldsForItsWholeSlot(@TempDir Path dir) throws IOException {
        try (Replica shard = new Replica(dir, 0, 1)) {
            shard.stamp(KnownCommands.MARKET_FORMAT);
            Stream.iterate(0, n -> n + 1)
                    .map(n -> "shopper:n" + n)
                    .filter(subject -> Placement.slotOf(subject) == Placement.slotOf(ANN))
                    .limit(RevocationLists.MOST_SUBJECTS + 1)
                    .forEach(subject -> shard.ask(
                            write("operator:o", subject, Write.newBuilder().setRevoke(party(subject)))));
            Request close = write(
                    ANN,
                    "c",
                    Write.newBuilder()
                            .setCloseKey(CloseKey.getDefaultInstance())
                            .setWarrant(Warrant.getDefaultInstance()));

            assertThat(shard.state().format()).isEqualTo(KnownCommands.MARKET_FORMAT);
            assertThat(KnownCommands.OF_THIS_BUILD.unknownIn(shard.prepare(close), KnownCommands.MARKET_FORMAT))
                    .isEmpty();
            assertThat(hasArrived(shard, 1)).isTrue();

            shard.stamp(KnownCommands.WARRANT_FORMAT);
            assertThat(shard.ask(close).getRejection().getReason()).isEqualTo(Rejection.Reason.TOKEN_REVOKED);
        }
    }

    /** The lists are stored, so this never changes. */
    @Test
    void aSubjectIsListedByTheStartOfItsSha256() {
        assertThat(RevocationLists.of("shopper:ann", 1).getSubjectsList()).containsExactly(0x92D839B2AD0713ABL);
        assertThat(RevocationLists.of("shopper:" + "a".repeat(64), 1).getSubjectsList())
                .containsExactly(0x2A60D6A3D7650C4CL);
    }

    private static Request revoke(String caller, String subject) {
        return write(caller, "k", Write.newBuilder().setRevoke(party(subject)));
    }

    private static Revocations changedAfter(Replica shard, long number) {
        return shard.readFromMemory(query(Query.newBuilder()
                        .setRevocations(RevocationsQuery.newBuilder().setAfter(number))))
                .answer()
                .getFindings()
                .getRevocations();
    }

    private static boolean hasArrived(Replica shard, long beforeS) {
        return shard.ask(query(about(ANN).setFindCredit(CreditQuery.newBuilder().setRevokedBeforeS(beforeS))))
                .getFindings()
                .getCreditFound();
    }
}
