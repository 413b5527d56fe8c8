package dev.tallowpay.harness.report;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Markup that is safe to print. Text can get into it only by being escaped. */
final class Html {
    static final Html EMPTY = new Html("");

    private final String markup;

    private Html(String markup) {
        this.markup = markup;
    }

    /** Fills each {@code %s} of a literal template: markup as it is, numbers rounded, anything else escaped. */
    static Html of(String template, Object... values) {
        return new Html(
                Text.format(template, Arrays.stream(values).map(Html::render).toArray()));
    }

    static Html join(Stream<Html> parts) {
        return new Html(parts.map(Html::toString).collect(Collectors.joining("\n")));
    }

    static Html row(Object... cells) {
        return of("<tr>%s</tr>", join(Arrays.stream(cells).map(cell -> of("<td>%s</td>", cell))));
    }

    /** A table of figures; on a narrow screen it scrolls sideways. */
    static Html table(List<String> headings, Stream<Html> rows) {
        return of(
                "<div class='scroll'><table><thead><tr>%s</tr></thead><tbody>%s</tbody></table></div>",
                join(headings.stream().map(heading -> of("<th>%s</th>", heading))), join(rows));
    }

    static Html section(String heading, Html content) {
        return content.markup.isEmpty() ? EMPTY : of("<section><h2>%s</h2>\n%s</section>", heading, content);
    }

    static Html badge(Enum<?> status) {
        return of("<span class='badge %s'>%s</span>", Text.label(status).replace(' ', '-'), Text.label(status));
    }

    /** A whole page, which runs no script and loads nothing. */
    static Html page(String title, Html body) {
        return of("""
                <!doctype html>
                <html lang="en"><head><meta charset="utf-8">
                <meta name="viewport" content="width=device-width, initial-scale=1">
                <meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
                <title>%s</title><style>%s%s</style></head>
                <body><main>%s</main></body></html>
                """, title, styles("chart.css"), styles("page.css"), body);
    }

    static Html styles(String resource) {
        try (InputStream in = Objects.requireNonNull(Html.class.getResourceAsStream(resource))) {
            return new Html(new String(in.readAllBytes(), StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String render(Object value) {
        return switch (value) {
            case Html html -> html.markup;
            case Double number -> Text.format("%.2f", number);
            default -> Text.escape(value.toString());
        };
    }

    @Override
    public String toString() {
        return markup;
    }
}
