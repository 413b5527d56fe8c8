package dev.tallowpay.harness.report;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The little Markdown that the page of results needs. */
final class Markdown {
    private Markdown() {}

    /** A heading that ends with a colon is that of a column of figures. */
    static String table(List<String> headings, Stream<List<String>> rows) {
        Stream<String> top = Stream.of(
                line(headings.stream().map(heading -> heading.replaceFirst(":$", ""))),
                line(headings.stream().map(heading -> heading.endsWith(":") ? "--:" : "---")));
        return Stream.concat(top, rows.map(cells -> line(cells.stream().map(Markdown::text))))
                .collect(Collectors.joining());
    }

    /** Keeps any text on one line, and from being read as markup. */
    static String text(String raw) {
        return Text.printable(raw).replace('\n', ' ').replaceAll("[\\\\|<>\\[\\]*`&]", "\\\\$0");
    }

    private static String line(Stream<String> cells) {
        return cells.collect(Collectors.joining(" | ", "| ", " |\n"));
    }
}
