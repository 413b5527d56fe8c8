package dev.tallowpay.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.raft.wire.Append;
import dev.tallowpay.raft.wire.AppendReply;
import dev.tallowpay.raft.wire.Inquiry;
import dev.tallowpay.raft.wire.Message;
import org.junit.jupiter.api.Test;

class RestartsTest {
    private static final Message INQUIRY =
            Message.newBuilder().setInquiry(Inquiry.getDefaultInstance()).build();

    private final Restarts restarts = new Restarts(0);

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

    private static Message.Builder append(long term) {
        return Message.newBuilder().setTerm(term).setAppend(Append.getDefaultInstance());
    }
}
