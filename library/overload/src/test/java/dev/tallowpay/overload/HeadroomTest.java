package dev.tallowpay.overload;

import static dev.tallowpay.overload.RetryBudget.MAX_SHARE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.Headroom.Lane;
import dev.tallowpay.overload.Headroom.Report;
import dev.tallowpay.overload.Headroom.Tally;
import dev.tallowpay.overload.Headroom.View;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One server's account, for one kind of request and one tier. */
class HeadroomTest {
    private final Timeline time = new Timeline();
    private final List<Report> reports = new ArrayList<>();
    private final Headroom headroom = new Headroom(time, 1, List.of(1L), reports::add);
    private final Lane lane = headroom.addKind(() -> 0);

    @Test
    void anAdvanceBindsUntilItHasLeftTheWindow() {
        assertThat(advanceAll()).isEqualTo(200);

        serve(1000);
        assertThat(lane.hasRoom(true)).isFalse();
        serve(5);
        assertThat(lane.hasRoom(true)).isTrue();
    }

    @Test
    void aServerThatJoinsIsNotToldOfAllThatCameBefore() {
        serve(5000);
        headroom.review();
        headroom.resize(2);
        serve(3);
        headroom.review();

        assertThat(reports.get(0).kinds()).containsExactly(new Tally(3, 3, 0));
    }

    @Test
    void aNewProcessHeedsWhatTheOthersRemember() {
        headroom.resize(2);
        assertThat(lane.advances(MAX_SHARE, true)).isFalse();
        hear(new View(0, 0));
        assertThat(lane.advances(MAX_SHARE, true)).isTrue();

        hear(new View(199, 500));
        assertThat(lane.hasRoom(true)).isFalse();
    }

    @Test
    void callsThatPassOutsideAFullAccountAreNotToldOneByOne() {
        advanceAll();
        headroom.resize(2);
        for (int i = 0; i < 1000; i++) {
            lane.sent(time.nanos());
        }

        assertThat(reports).isEmpty();
    }

    private void hear(View view) {
        headroom.heard(1, new Report(List.of(new Tally(0, 0, 0)), List.of(view)));
    }

    private int advanceAll() {
        int advanced = 0;
        for (; advanced < 1000 && lane.advances(MAX_SHARE, true); advanced++) {
            lane.sent(time.nanos());
        }
        return advanced;
    }

    private void serve(int requests) {
        for (int i = 0; i < requests; i++) {
            lane.firstAttempt(time.nanos());
            lane.sent(time.nanos());
        }
    }
}
