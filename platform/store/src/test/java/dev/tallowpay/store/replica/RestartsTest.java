package dev.tallowpay.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.raft.wire.Append;
import dev.tallowpay.raft.wire.AppendReply;
import dev.tallowpay.raft.wire.Message;
import org.junit.jupiter.api.Test;

class RestartsTest {
    private final Restarts restarts = new Restarts(0);

    @Test
    void oneStartAtATimeUnderALeaderThatRunsOnRaisesNoDoubt() {
        for (int peer : new int[] {1, 2}) {
            restarts.heardInSoundTerm(3 - peer, append(4 + peer), false);
            restarts.started(peer, 4 + peer);
            assertThat(restarts.mayHaveLostWrites()).isFalse();
        }
    }

    @Test
    void aLateMessageOfALeaderThatHasRestartedSinceProvesNothing() {
        restarts.heardInSoundTerm(1, append(5), false);
        restarts.started(1, 5);
        restarts.started(2, 5);

        restarts.heardInSoundTerm(1, append(5), false);
        assertThat(restarts.mayHaveLostWrites()).isTrue();

        restarts.heardInSoundTerm(1, append(6), false);
        assertThat(restarts.mayHaveLostWrites()).isFalse();
    }

    @Test
    void aLeaderOutlastsItsFollowersStartsOnlyWhileItLeads() {
        Message reply = Message.newBuilder()
                .setTerm(5)
                .setAppendReply(AppendReply.getDefaultInstance())
                .build();
        restarts.started(1, 5);

        restarts.heardInSoundTerm(1, reply, false);
        assertThat(restarts.mayHaveLostWrites()).isTrue();

        restarts.heardInSoundTerm(1, reply, true);
        assertThat(restarts.mayHaveLostWrites()).isFalse();
    }

    private static Message append(long term) {
        return Message.newBuilder()
                .setTerm(term)
                .setAppend(Append.getDefaultInstance())
                .build();
    }
}
