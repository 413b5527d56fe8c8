package dev.tallowpay.store.trust;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.wire.Append;
import dev.tallowpay.raft.wire.AppendReply;
import dev.tallowpay.raft.wire.Inquiry;
import dev.tallowpay.raft.wire.Message;
import dev.tallowpay.raft.wire.Vote;
import org.junit.jupiter.api.Test;

class RestartsTest {
    private static final Message INQUIRY =
            Message.newBuilder().setInquiry(Inquiry.getDefaultInstance()).build();

    private static final Message VOTE =
            Message.newBuilder().setVote(Vote.getDefaultInstance()).build();

    private final Restarts restarts = new Restarts(0, 100);

    @Test
    void oneStartAtATimeUnderALeaderThatRunsOnRaisesNoDoubt() {
        for (int peer : new int[] {1, 2}) {
            restarts.hear(3 - peer, append(4 + peer).build(), 4 + peer, true);
            restarts.hear(peer, INQUIRY, 4 + peer, true);
            assertThat(restarts.mayHaveLostWrites()).isFalse();
        }
    }

    @Test
    void aLateMessageOfALeaderThatHasRestartedSinceProvesNothing() {
        restarts.hear(1, append(5).build(), 5, true);
        restarts.hear(1, INQUIRY, 5, true);
        restarts.hear(2, INQUIRY, 5, true);

        restarts.hear(1, append(5).build(), 5, true);
        assertThat(restarts.mayHaveLostWrites()).isTrue();

        restarts.hear(1, append(6).build(), 6, true);
        assertThat(restarts.mayHaveLostWrites()).isFalse();
    }

    @Test
    void norDoesALateReplyOfAFollowerOrAnAppendOfAnEarlierTerm() {
        restarts.hear(1, INQUIRY, 5, true);

        restarts.hear(
                1,
                Message.newBuilder()
                        .setTerm(5)
                        .setAppendReply(AppendReply.getDefaultInstance())
                        .build(),
                5,
                true);
        restarts.hear(2, append(4).build(), 5, true);

        assertThat(restarts.mayHaveLostWrites()).isTrue();
    }

    @Test
    void aReplicasOwnStartCountsUntilItHasCaughtUp() {
        restarts.hear(1, append(5).build(), 5, false);
        restarts.hear(1, INQUIRY, 5, false);

        assertThat(restarts.mayHaveLostWrites()).isTrue();
    }

    @Test
    void aReplicaThatStartsTakesOverItsLeadersDoubt() {
        restarts.hear(1, append(5).setDoubt(true).build(), 5, true);
        assertThat(restarts.mayHaveLostWrites()).isTrue();

        restarts.hear(1, append(5).build(), 5, true);
        assertThat(restarts.mayHaveLostWrites()).isFalse();
    }

    @Test
    void aClearanceGoesWithTheNextEntryAndWithVotesAndEndsADoubtThatComesLate() {
        Restarts holder = new Restarts(1, 101);
        Restarts absent = new Restarts(2, 102);
        restarts.hear(1, holder.annotate(INQUIRY, false), 0, false);
        restarts.hear(2, absent.annotate(INQUIRY, false), 0, false);
        absent.hear(0, restarts.annotate(append(1).build(), true), 1, true);

        restarts.clear(restarts.uncleared(), new Position(7, 1));
        holder.hear(0, restarts.annotate(appendAfter(7), false), 1, false);
        assertThat(absent.mayHaveLostWrites()).isTrue();
        holder.hear(2, absent.annotate(VOTE, true), 2, true);
        absent.hear(1, holder.annotate(VOTE, false), 2, true);

        assertThat(holder.mayHaveLostWrites()).isFalse();
        assertThat(absent.mayHaveLostWrites()).isFalse();
        assertThat(restarts.annotate(appendAfter(8), false)).isEqualTo(appendAfter(8));
    }

    @Test
    void aClearanceCoversNoLaterStartsThoughItArrivesAfterThem() {
        restarts.hear(1, new Restarts(1, 101).annotate(INQUIRY, false), 0, false);
        restarts.hear(2, new Restarts(2, 102).annotate(INQUIRY, false), 0, false);
        restarts.clear(restarts.uncleared(), new Position(7, 1));
        Restarts again = new Restarts(1, 201);
        again.hear(2, new Restarts(2, 202).annotate(INQUIRY, false), 0, false);

        again.hear(0, restarts.annotate(VOTE, false), 0, false);
        restarts.hear(1, again.annotate(VOTE, true), 1, true);

        assertThat(again.mayHaveLostWrites()).isTrue();
        assertThat(restarts.mayHaveLostWrites()).isTrue();
    }

    @Test
    void norTheStartsOfAReleaseThatNamesNone() {
        for (int term = 1; term <= 2; term++) {
            restarts.hear(1, INQUIRY, term, true);
            restarts.hear(2, INQUIRY, term, true);
            assertThat(restarts.mayHaveLostWrites()).isTrue();

            restarts.clear(restarts.uncleared(), new Position(7, term));
            restarts.forget();
        }
    }

    @Test
    void norStartsThatWereTooManyToKeep() {
        for (int name = 1; name <= 1_000; name++) {
            restarts.hear(1, new Restarts(1, name).annotate(INQUIRY, false), 0, false);
        }

        restarts.clear(restarts.uncleared(), new Position(7, 1));

        assertThat(restarts.mayHaveLostWrites()).isTrue();
        assertThat(restarts.annotate(VOTE, true).getDoubtedList()).isEmpty();
    }

    private static Message appendAfter(long index) {
        return append(1).setAppend(Append.newBuilder().setPreviousIndex(index)).build();
    }

    private static Message.Builder append(long term) {
        return Message.newBuilder().setTerm(term).setAppend(Append.getDefaultInstance());
    }
}
