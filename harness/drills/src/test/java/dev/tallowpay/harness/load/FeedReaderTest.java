package dev.tallowpay.harness.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.harness.history.Catalog;
import dev.tallowpay.harness.load.Asks.Cursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FeedReaderTest {
    private static final long EVENTS = 100_250;

    private final Asks asks = new Asks(new Catalog(1, 1), _ -> 0, 0);
    private final List<Long> read = new ArrayList<>();
    private final List<Cursor> ends = new ArrayList<>();
    private final List<Cursor> stuck = new ArrayList<>();
    private int roundTrips;

    @Test
    void aLongFeedIsReadInOrderInFewRoundTrips() {
        readAll(after -> after + FeedReader.PAGE);

        assertThat(read).isEqualTo(upTo(EVENTS));
        assertThat(ends).containsExactly(new Cursor("" + EVENTS, 0));
        assertThat(roundTrips).isLessThan(25);
    }

    @Test
    void guessesAreDroppedAfterAShortPage() {
        readAll(after -> after + (after == 20_000 ? 7 : FeedReader.PAGE));

        assertThat(read).isEqualTo(upTo(EVENTS));
    }

    @Test
    void aFeedThatDoesNotGoOnIsReported() {
        readAll(after -> Math.min(20_000, after + FeedReader.PAGE));

        assertThat(read).isEqualTo(upTo(20_000));
        assertThat(stuck).containsExactly(new Cursor("20000", 0));
        assertThat(ends).isEmpty();
    }

    private static List<Long> upTo(long last) {
        return LongStream.rangeClosed(1, last).boxed().toList();
    }

    /** Each round's answers come last first. */
    private void readAll(LongUnaryOperator endOfPageAfter) {
        List<Runnable> answers = new ArrayList<>();
        var pages = new FeedReader.Pages() {
            @Override
            public void ask(Cursor cursor, boolean guess, Consumer<Body> then) {
                long after = cursor.text().isEmpty() ? 0 : Long.parseLong(cursor.text());
                assertThat(guess || after <= EVENTS).isTrue();
                String json = after > EVENTS
                        ? "{\"code\":\"invalid_field\"}"
                        : page(after, Math.min(EVENTS, endOfPageAfter.applyAsLong(after)));
                answers.add(() -> then.accept(new Bodies(asks).read(json.getBytes(UTF_8), asks.balance(0))));
            }

            @Override
            public void stuck(Cursor at) {
                stuck.add(at);
            }
        };
        new FeedReader(pages, page -> page.events.forEach(event -> read.add(event.getSequence())), ends::add)
                .readFrom(Cursor.START);
        for (; !answers.isEmpty(); roundTrips++) {
            List<Runnable> round = List.copyOf(answers.reversed());
            answers.clear();
            round.forEach(Runnable::run);
        }
    }

    private static String page(long after, long last) {
        String events = LongStream.rangeClosed(after + 1, last)
                .mapToObj(sequence -> "{\"sequence\":" + sequence + "}")
                .collect(joining(","));
        return "{\"events\":[%s],\"next\":\"%s\",\"more\":%b}".formatted(events, last, last < EVENTS);
    }
}
