package dev.tallowpay.cluster.yaml;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.cluster.error.InputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class YamlTest {
    @Test
    void readsAFileFromAWindowsEditor(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(
                dir.resolve("a.yaml"), "\uFEFF# note\r\nname: Zürich 東京 🛒 # why\r\n\r\nrate: 1_000\r\nbad: x\r\n");
        YamlMap root = Yaml.read(file).asMap("name", "rate", "bad");

        assertThat(root.required("name").asString()).isEqualTo("Zürich 東京 🛒");
        assertThat(root.required("rate").asInt(0, 1000)).isEqualTo(1000);
        assertThatThrownBy(root.required("bad")::asBoolean)
                .hasMessage(file + ":5: bad: expected true or false, found 'x'");
    }

    @Test
    void takesTheCapitalsOfYamlBooleansAndNamesANoBreakSpace() {
        assertThat(Yaml.parse("t", "True").asBoolean()).isTrue();
        assertThat(Yaml.parse("t", "FALSE").asBoolean()).isFalse();
        assertThatThrownBy(() -> Yaml.parse("t", "# pasted\na:\u00a01\nb: 2\n"))
                .hasMessageContaining("line 2 has a no-break space");
    }

    @Test
    void refusesOtherEncodingsInsteadOfGuessing(@TempDir Path dir) throws IOException {
        Path latin = Files.writeString(dir.resolve("latin.yaml"), "a: 1\nname: Zürich\n", ISO_8859_1);
        Path wide = Files.writeString(dir.resolve("wide.yaml"), "a: 1\n", UTF_16);

        assertThatThrownBy(() -> Yaml.read(latin)).hasMessageContaining("latin.yaml:2: not UTF-8");
        assertThatThrownBy(() -> Yaml.read(wide)).hasMessageContaining("wide.yaml:1: not UTF-8");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        a: 1~c: 2      | f:2: unknown key 'c'; expected one of a, b
        a: 1~b: 2~a: 3 | f:3: duplicate key 'a', first set on line 1
        b: 1           | f:1: 'a' is missing
        a:             | f:1: a: has no value
        a: [1]         | f:1: a: expected a single value, found a list
        a: 010         | f:1: a: expected a whole number from 0 to 99, found '010'
        a: 1.5         | f:1: a: expected a whole number
        a: 100         | f:1: a: expected a whole number
        a: 18446744073709551617 | f:1: a: expected a whole number
        a: 1~---~a: 2  | f:2: expected a single document
        a: 1~b: *nope  | f:2: found undefined alias
        a: 1~  b: 2    | f:2: mapping values are not allowed here
        - a            | f:1: expected keys and values
        """)
    void namesTheLineAndTheCause(String lines, String message) {
        assertThatThrownBy(() -> Yaml.parse("f", lines.replace('~', '\n'))
                        .asMap("a", "b")
                        .required("a")
                        .asInt(0, 99))
                .isInstanceOf(InputException.class)
                .hasMessageStartingWith(message);
    }

    @ParameterizedTest
    @CsvSource({"250us, PT0.00025S", "20ms, PT0.02S", "1.5s, PT1.5S", "10m, PT10M", "2 h, PT2H"})
    void readsDurations(String text, Duration expected) {
        assertThat(Yaml.parse("f", text).asDuration()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"4", "4 seconds", "-1s", "99999999999999h"})
    void refusesDurationsThatAreUnclearOrAbsurd(String text) {
        assertThatThrownBy(Yaml.parse("f", text)::asDuration).isInstanceOf(InputException.class);
    }

    @Test
    void refusesEmptyDeepAndHugeFiles(@TempDir Path dir) throws IOException {
        Path huge = Files.writeString(dir.resolve("huge.yaml"), "#".repeat(2 << 20));

        assertThatThrownBy(() -> Yaml.parse("f", "")).hasMessage("f:1: the file is empty");
        assertThatThrownBy(() -> Yaml.parse("f", "[".repeat(100_000))).hasMessage("f:1: nested more than 32 deep");
        assertThatThrownBy(() -> Yaml.read(huge)).hasMessageEndingWith("larger than 1 MiB");
    }

    @Property(seed = "1", tries = 20_000)
    void anyTextIsReadOrRefusedWithItsFileName(
            @ForAll
                    @StringLength(max = 16)
                    @Chars({
                        'a', '1', 'U', 'x', ':', ' ', '\n', '\t', '-', '[', ']', '{', '}', '&', '*', '!', '"', '\\',
                        '|', '%', '<', '?', '\0'
                    })
                    String text) {
        try {
            Yaml.parse("f", text).asEntries().values().forEach(YamlValue::asString);
        } catch (InputException refusal) {
            assertThat(refusal).hasMessageStartingWith("f:");
        }
    }
}
