package dev.tallowpay.harness.history;

import dev.tallowpay.harness.history.HistoryWriter.Section;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** A history's entries as lines of text. Times are seconds since the run's start. */
public final class HistoryText {
    private final long startUs;

    public HistoryText(LoadLog log) {
        startUs = log.startUs();
    }

    /** Prints a whole part, file by file. One that sent no load has no history. */
    public static void print(Part part, Consumer<String> out) throws IOException {
        if (!Files.exists(part.loadLog())) {
            return;
        }
        HistoryText text = new HistoryText(Json.read(part.loadLog(), LoadLog.class));
        for (Section section : Section.values()) {
            for (Path file : HistoryReader.files(part, section)) {
                HistoryReader.read(file, entry -> text.lines(entry).forEach(out));
            }
        }
    }

    public List<String> lines(Entry entry) {
        return switch (entry.getIsCase()) {
            case REQUEST -> request(entry.getRequest());
            case KEY_STATE -> List.of(keyState(entry.getKeyState()));
            case FEED_PAGE ->
                entry.getFeedPage().getEventsList().stream()
                        .map(event -> event(entry.getFeedPage().getOwner(), event))
                        .toList();
            case SHOP_FEED_PAGE ->
                entry.getShopFeedPage().getEventsList().stream()
                        .map(event -> event(event.getMerchant(), event) + " in the feed")
                        .toList();
            case FINAL_STATE -> List.of(finalState(entry.getFinalState()));
            case DELAY -> List.of(delay(entry.getDelay()));
            case IS_NOT_SET -> List.of();
        };
    }

    private List<String> request(Request request) {
        String key = Names.key(request.getId(), request.getOfferId());
        String parties = Names.subject(request.getShopper())
                + (request.getCounterpart() == request.getShopper()
                        ? ""
                        : " with " + Names.subject(request.getCounterpart()));
        Kind kind = Kind.of(request.getKind());
        String about = switch (kind) {
            case REFUND, CAPTURE, VOID, FUND, ORDER_READ -> " order=" + Long.toHexString(request.getAbout());
            case KEY_POLL -> " key=" + Names.key(request.getAbout());
            case CHECKOUT, QUOTE, OFFER -> " product=" + request.getProduct() + " lines=" + request.getLines();
            case CART_ADD, CART_SET, CART_REMOVE, PRICE_CHANGE, NEW_PRODUCT, PRODUCT_READ, PRODUCT_REMOVAL ->
                " product=" + request.getProduct();
            default -> "";
        };
        List<String> lines = new ArrayList<>();
        lines.add(time(request.getPlannedUs()) + " " + key + " " + kind.label() + " " + parties + about
                + (request.getAmount() == 0 ? "" : " amount=" + request.getAmount())
                + (request.hasTerms() ? terms(request.getTerms()) : ""));
        request.getAttemptsList().forEach(attempt -> lines.add(attempt(request, attempt)));
        return lines;
    }

    private String attempt(Request request, Attempt attempt) {
        StringBuilder line = new StringBuilder(
                        time(request.getPlannedUs() + attempt.getPlannedUs() + attempt.getWaitUs()))
                .append("   ")
                .append(Names.attemptId(request.getId(), attempt.getNumber()))
                .append(attempt.getAltered() ? " altered" : "")
                .append(String.format(
                        Locale.ROOT, " gateway=%d after %.1f ms: ", attempt.getGateway(), attempt.getTookUs() / 1e3))
                .append(attempt.getStatus() == 0 ? "no answer" : Integer.toString(attempt.getStatus()));
        add(line, attempt.getOutcome() != Said.NOTHING, label(attempt.getOutcome()));
        add(line, !attempt.getProblem().isEmpty(), attempt.getProblem());
        add(line, attempt.getHintMs() > 0, "hint_ms=" + attempt.getHintMs());
        add(line, attempt.getBooked(), "booked");
        add(line, attempt.getReplayed(), "replayed");
        add(line, attempt.getDecidedBy() > 0, "decided_by=" + attempt.getDecidedBy());
        add(line, attempt.getOrder() != 0, "order=" + Long.toHexString(attempt.getOrder()));
        add(line, attempt.getAmount() != 0, "amount=" + attempt.getAmount());
        add(line, attempt.getSequencesCount() > 0, "events=" + attempt.getSequencesList());
        return line.toString();
    }

    private String delay(Delay delay) {
        String what = delay.getCause() == Delay.Cause.STALL
                ? "stalled"
                : "had a write on the link to gateway=" + delay.getGateway();
        return String.format(
                Locale.ROOT,
                "%s loop %d %s for %.1f ms",
                time(delay.getFromUs()),
                delay.getLoop(),
                what,
                (delay.getToUs() - delay.getFromUs()) / 1e3);
    }

    private String keyState(KeyState state) {
        return time(state.getAskedUs()) + " " + Names.key(state.getId())
                + (state.getClosing() ? " closed" : " looked up")
                + String.format(Locale.ROOT, " in %.1f ms: ", (state.getAnsweredUs() - state.getAskedUs()) / 1e3)
                + (state.getState() == Said.NOTHING ? "no answer" : label(state.getState()))
                + (state.getDecidedBy() > 0 ? " decided_by=" + state.getDecidedBy() : "");
    }

    private static String event(int owner, FeedPage.Event event) {
        return "    audit " + Names.subject(owner) + " event " + event.getSequence() + " "
                + Kind.of(event.getKind()).label()
                + " change=" + event.getChange() + " with " + Names.subject(event.getCounterparty()) + " order="
                + Long.toHexString(event.getOrder())
                + (event.getFeeChange() == 0 ? "" : " fee_change=" + event.getFeeChange())
                + (event.hasTerms() ? terms(event.getTerms()) : "");
    }

    public static String terms(Terms terms) {
        return " adjusted=" + terms.getAdjusted() + " fee=" + terms.getFee() + (terms.getCard() ? " by card" : "");
    }

    private static String finalState(FinalState state) {
        return "    audit " + Names.subject(state.getOwner()) + " balance=" + state.getBalance()
                + (state.hasStock() ? " stock=" + state.getStock() + " held=" + state.getHeld() : "")
                + (state.hasCart() ? " cart=" + String.format(Locale.ROOT, "%016x", state.getCart()) : "");
    }

    private static void add(StringBuilder line, boolean present, String text) {
        if (present) {
            line.append(' ').append(text);
        }
    }

    private static String label(Said said) {
        return said.name().toLowerCase(Locale.ROOT);
    }

    private String time(long micros) {
        return String.format(Locale.ROOT, "%9.4f", (micros - startUs) / 1e6);
    }
}
