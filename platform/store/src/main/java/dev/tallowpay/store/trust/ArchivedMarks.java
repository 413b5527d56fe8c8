package dev.tallowpay.store.trust;

import dev.tallowpay.control.wire.LogPosition;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.store.archive.ArchiveSettings;
import dev.tallowpay.store.archive.MarkArchive;
import dev.tallowpay.store.archive.MovedArchiveException;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Takes a leader's marks to the archive, and brings the latest back for a leader in doubt. The archive does not go back with
 * the cluster's machines, so it shows a rollback of them all. Use on the loop.
 */
public final class ArchivedMarks {
    private static final System.Logger LOG = System.getLogger(ArchivedMarks.class.getName());
    private static final long EVERY_NANOS = Duration.ofSeconds(5).toNanos();
    /** An archive that is down must not stop checkouts, if the control group is a witness. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    /** A share whose server is gone may never answer. */
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(10);

    /** A read that hangs keeps its thread, so each one beyond these lengthens the wait for the next. */
    private static final int PROMPT_READS = 24;

    private final MarkArchive archive;
    private final Loop loop;
    private final Executor replica;
    private final Executor background;

    private long beganAtNanos;
    /** The reads that began since one last ended. */
    private int silentReads;

    private Optional<ArchiveSettings> silentAt = Optional.empty();
    private boolean adding;
    private long readInTerm;
    private boolean justRead;
    private boolean outOfReach;

    /** {@code replica} brings an event to the loop. {@code background} runs each call to the archive, and none may wait for another. */
    public ArchivedMarks(MarkArchive archive, Loop loop, Executor replica, Executor background) {
        this.background = background;
        this.archive = archive;
        this.loop = loop;
        this.replica = replica;
        beganAtNanos = loop.nanos() - EVERY_NANOS;
    }

    /** A read may hang for good, although the next one would be answered. */
    boolean isDue() {
        int periods = archive.settings().equals(silentAt) ? Math.max(1, silentReads - PROMPT_READS) : 1;
        return loop.nanos() - beganAtNanos >= periods * EVERY_NANOS && archive.exists();
    }

    /**
     * Only when it {@link #isDue}. A new mark would hide one of a lost history, so before each one, and once in a term,
     * this only reads the archive, and tells {@code heard}.
     */
    void save(long term, LogPosition mark, Consumer<LogPosition> heard) {
        if (adding) {
            return;
        }
        boolean news = archive.isNews(mark);
        boolean mustRead = readInTerm < term || (news && !justRead);
        justRead = false;
        if (mustRead) {
            beginRead(term, heard, () -> {
                justRead = true;
                beganAtNanos = loop.nanos() - EVERY_NANOS;
            });
        } else if (news) {
            adding = true;
            inBackground(() -> {
                add(mark);
                replica.execute(() -> adding = false);
            });
        }
    }

    private void beginRead(long term, Consumer<LogPosition> heard, Runnable answered) {
        Optional<ArchiveSettings> settings = archive.settings();
        silentReads = settings.equals(silentAt) ? silentReads + 1 : 1;
        silentAt = settings;
        inBackground(() -> {
            if (read(term, heard)) {
                replica.execute(answered);
            }
            replica.execute(() -> silentReads = 0);
        });
    }

    private void inBackground(Runnable work) {
        beganAtNanos = loop.nanos();
        background.execute(work);
    }

    private void add(LogPosition mark) {
        try {
            archive.add(mark);
        } catch (IOException | RuntimeException e) {
            LOG.log(Level.WARNING, "Cannot save the group''s mark in the archive: {0}", e.getMessage());
        }
    }

    /** Tells {@code heard} the origin once the archive has had its time, and its mark whenever that comes. */
    void fetch(long term, Consumer<LogPosition> heard) {
        LogPosition none = LogPosition.getDefaultInstance();
        if (!archive.exists()) {
            heard.accept(none);
            return;
        }
        loop.after(PATIENCE, () -> replica.execute(() -> heard.accept(none)));
        // Only until it has once answered, or a slow archive would outlast every leader's term.
        loop.after(LONGEST_SILENCE, () -> outOfReach |= readInTerm == 0);
        background.execute(() -> {
            if (!read(term, heard)) {
                replica.execute(() -> heard.accept(none));
            }
        });
    }

    boolean isUnread(long term) {
        return readInTerm < term && archive.exists();
    }

    /** Whether the latest read failed, or the first is overdue. */
    boolean isOutOfReach() {
        return outOfReach;
    }

    /** Only when it {@link #isDue}. */
    void fetchAgain(long term, Consumer<LogPosition> heard) {
        beginRead(term, heard, () -> {});
    }

    private boolean read(long term, Consumer<LogPosition> heard) {
        try {
            LogPosition latest = archive.latest();
            replica.execute(() -> {
                heard.accept(latest);
                readInTerm = Math.max(readInTerm, term);
                outOfReach = false;
            });
            return true;
        } catch (IOException | RuntimeException e) {
            LOG.log(Level.WARNING, "Cannot read the group''s mark from the archive: {0}", e.getMessage());
            if (e instanceof MovedArchiveException moved) {
                replica.execute(() -> heard.accept(moved.mark()));
            }
            replica.execute(() -> outOfReach = true);
            return false;
        }
    }
}
