package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InputAgeTest {
    private final InputAge age = new InputAge(0, 0);

    @Test
    void inputIsBehindACutUntilTheSocketHasRunDry() {
        age.beginRead(4_000, 0);
        age.pinAtCut(10);
        age.leaveUnread(4_010);
        age.beginRead(4_005, 0);
        age.unpin(4_002);
        age.leaveUnread(4_020);

        age.beginRead(4_015, 0);
        assertThat(age.behindCut()).isTrue();
        assertThat(age.arrivedAt()).isEqualTo(4_002);

        age.beginRead(4_030, 0);
        assertThat(age.behindCut()).isFalse();
        assertThat(age.arrivedAt()).isEqualTo(4_030);
    }

    @Test
    void aDrySocketDoesNotEndACutWhoseBacklogMayStillBeWithTheSender() {
        age.beginRead(4_000, 0);
        age.pinAtCut(10);

        age.beginRead(4_100, 0);

        assertThat(age.behindCut()).isTrue();
        assertThat(age.arrivedAt()).isEqualTo(10);
    }
}
