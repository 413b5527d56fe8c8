package dev.tallowpay.store.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.FeedEvents;
import dev.tallowpay.store.api.v4.FeedPage;
import dev.tallowpay.store.api.v4.FeedQuery;
import dev.tallowpay.store.api.v4.FeedTrack;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.table.Records;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the feed needs from the archive and the disk. These states have no archive to read from. */
class FeedWithoutArchiveTest {
    private static final String MERCHANT = "merchant:m";
    private static final long START_MS = 1_800_000_000_000L;

    private final Replica source;
    private final Replica target;
    private FeedTrack track;
    private long timeMs = START_MS;
    private long nonce;

    FeedWithoutArchiveTest(@TempDir Path dir) throws IOException {
        source = new Replica(dir.resolve("0"), 0, 1);
        target = new Replica(dir.resolve("1"), 1, 1);
        track = fromTheStart();
    }

    @AfterEach
    void close() {
        source.close();
        target.close();
    }

    @Test
    void aReaderWhoHasEveryEventGoesOnUnderANewLeaderOfAQuietShard() throws IOException {
        sellAndRead("old");
        source.archiveAll();

        assertThat(read(source)).isZero();
        sellAndRead("new");
        track = fromTheStart();
        assertThat(page(source).getRejection().getReason()).isEqualTo(Rejection.Reason.ARCHIVE_UNAVAILABLE);
    }

    @Test
    void aReaderWhoIsJustBehindASealNeedsOnlyThatSegment() throws IOException {
        sellAndRead("old");
        source.archiveAll();
        sell("unread");
        source.ask(Build.seal());
        source.reopen();

        assertThat(read(source)).isOne();
    }

    @Test
    void aReaderFollowsAMove() throws IOException {
        sellAndRead("old");
        source.archiveAll();
        sell("unread");
        tick(target);
        Carrier carrier = new Carrier(source, target);
        carrier.give(Stream.of(MERCHANT));
        carrier.finish();
        tick(target);
        track = FeedTrack.newBuilder().addAllStrands(track.getStrandsList()).build();

        assertThat(read(target)).isOne();
    }

    @Test
    void anOldCursorIsCheckedWithoutWaitingForTheDisk() throws IOException {
        fillBlocksWithChecksums();
        sellAndRead("old");
        fillBlocksWithChecksums();
        source.reopen();

        assertThatThrownBy(() -> source.state().read(query().toByteArray(), 0, true))
                .isInstanceOf(NotInMemory.class);
        assertThat(read(source)).isZero();
    }

    /** A start reads the table's blocks that have the first of them, and the last. */
    private void fillBlocksWithChecksums() {
        for (int entry = 0; entry < 30_000; entry++) {
            source.applyEntry(List.of());
        }
    }

    private static FeedTrack fromTheStart() {
        FeedTrack.Builder all = FeedTrack.newBuilder();
        all.addStrandsBuilder().addRuns(Placement.slotOf(MERCHANT)).addRuns(1);
        return all.build();
    }

    private void sellAndRead(String key) {
        sell(key);
        assertThat(read(source)).isOne();
    }

    private void sell(String key) {
        tick(source);
        source.ask(Build.transfer("shopper:s", key, MERCHANT, 7));
        tick(source);
    }

    private void tick(Replica replica) {
        replica.ask(Build.tick().toBuilder().setAfterMs(++timeMs).build());
    }

    /** Returns how many events there were. */
    private int read(Replica replica) {
        Answer answer = page(replica);
        assertThat(answer.hasFindings()).as("%s", answer).isTrue();
        FeedPage page = answer.getFindings().getFeed();
        track = page.getTrack();
        return Records.parse(FeedEvents.parser(), page.getEvents()).getEventsCount();
    }

    private Answer page(Replica replica) {
        return replica.readFromMemory(query()).answer();
    }

    private Request query() {
        return Build.query(Query.newBuilder()
                .setFeed(
                        FeedQuery.newBuilder().setTrack(track).setBytes(1 << 16).setNonce(++nonce)));
    }
}
