package dev.tallowpay.harness.load;

import dev.tallowpay.harness.load.Asks.Cursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads one owner's events to their end. A busy merchant has millions, so while the cursors count events, the pages ahead
 * are asked for at once. Such a guess is used only if the page before it names that very place, so the pages are those
 * that reading one by one would give.
 */
final class FeedReader {
    static final int PAGE = 500;
    private static final int MAX_AT_ONCE = 16;

    /** Where pages come from. */
    interface Pages {
        /** The cursor of a guess may lie beyond the end, so a problem is then an answer like any other. */
        void ask(Cursor after, boolean guess, Consumer<Body> then);

        /** The list has more after this cursor, and names the same one as the next. */
        void stuck(Cursor at);
    }

    private final Pages pages;
    private final Consumer<Body> onPage;
    private final Consumer<Cursor> atEnd;
    private int awaited;

    FeedReader(Pages pages, Consumer<Body> onPage, Consumer<Cursor> atEnd) {
        this.pages = pages;
        this.onPage = onPage;
        this.atEnd = atEnd;
    }

    void readFrom(Cursor after) {
        ask(after, 1);
    }

    private void ask(Cursor after, int count) {
        List<Cursor> cursors = new ArrayList<>(List.of(after));
        for (int ahead = 1; ahead < count; ahead++) {
            cursors.add(new Cursor(Long.toString(Long.parseLong(placeOf(after.text())) + (long) ahead * PAGE), 0));
        }
        Body[] bodies = new Body[count];
        awaited = count;
        for (int i = 0; i < count; i++) {
            int place = i;
            pages.ask(cursors.get(place), place > 0, body -> {
                bodies[place] = body;
                if (--awaited == 0) {
                    follow(cursors, List.of(bodies));
                }
            });
        }
    }

    private void follow(List<Cursor> cursors, List<Body> bodies) {
        Cursor next = cursors.getFirst();
        int used = 0;
        while (used < bodies.size()
                && samePlace(cursors.get(used), next)
                && bodies.get(used).problem.isEmpty()) {
            Body page = bodies.get(used);
            onPage.accept(page);
            next = new Cursor(page.next, 0);
            if (!page.more) {
                atEnd.accept(next);
                return;
            }
            if (samePlace(next, cursors.get(used++))) {
                pages.stuck(next);
                return;
            }
        }
        ask(next, countsEvents(bodies.get(used - 1)) ? Math.min(MAX_AT_ONCE, used + 1) : 1);
    }

    private static boolean samePlace(Cursor one, Cursor other) {
        return placeOf(one.text()).equals(placeOf(other.text()));
    }

    /** Without the digest of its event, which cannot be guessed. */
    private static String placeOf(String cursor) {
        return cursor.replaceFirst("-.*", "");
    }

    private static boolean countsEvents(Body page) {
        return page.events.size() == PAGE
                && placeOf(page.next).equals(Long.toString(page.events.getLast().getSequence()));
    }
}
