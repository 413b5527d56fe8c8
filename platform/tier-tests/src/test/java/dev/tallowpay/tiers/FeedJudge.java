package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.FeedSlice;
import dev.tallowpay.tiers.FeedReader.Seen;
import java.util.Set;

/** What a loss may do to one reader. The two excuses for a needless 400 are under "After a loss" in docs/feed.md. */
final class FeedJudge {
    private static final long NEVER = Long.MIN_VALUE;

    final FeedReader reader;

    int cursorsLost;
    int cursorsKept;
    int needless;

    /** It has had an event that is gone, and must be told. */
    private boolean misled;

    /** It was given a page in history that is lost, and has not read to the end since. */
    private boolean inDoubt;

    private boolean outlivedAShard;
    private boolean readSinceCopy;
    private long lastEndMs = NEVER;
    private long lastEndBeforeCopyMs = NEVER;

    FeedJudge(FeedReader reader) {
        this.reader = reader;
    }

    boolean isInDoubt() {
        return inDoubt;
    }

    void shardRemoved() {
        outlivedAShard = true;
    }

    void copied() {
        readSinceCopy = false;
        lastEndBeforeCopyMs = inDoubt ? lastEndBeforeCopyMs : lastEndMs;
    }

    void wentBack(Set<Seen> kept) {
        inDoubt |= readSinceCopy;
        misled |= !kept.containsAll(reader.seen);
        cursorsKept += misled ? 0 : 1;
    }

    /** @param movesEndedMs no slot has moved after that */
    void refused(long movesEndedMs) {
        assertThat(misled || (inDoubt && (movesEndedMs > lastEndBeforeCopyMs || reader.endsInATie())))
                .as("a refused cursor has lost an event")
                .isTrue();
        cursorsLost++;
        needless += misled ? 0 : 1;
        reader.beginAgain();
        misled = false;
        inDoubt = false;
        lastEndMs = NEVER;
        lastEndBeforeCopyMs = NEVER;
    }

    /** @param due events that had reached their merchants when it asked */
    void take(FeedSlice page, Set<Seen> due, long askedMs) {
        readSinceCopy = true;
        if (misled) {
            reader.forgetOrder();
        }
        int repeats = reader.repeats;
        reader.take(page);
        assertThat(inDoubt || outlivedAShard || reader.repeats == repeats)
                .as("no repeat without a loss")
                .isTrue();
        if (!page.getMore()) {
            assertThat(misled).as("a loss is told before the end").isFalse();
            assertThat(reader.seen.containsAll(due))
                    .as("the end has all earlier events")
                    .isTrue();
            inDoubt = false;
            outlivedAShard = false;
            lastEndMs = askedMs;
        }
    }
}
