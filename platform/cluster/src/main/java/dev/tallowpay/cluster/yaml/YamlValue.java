package dev.tallowpay.cluster.yaml;

import dev.tallowpay.cluster.error.InputException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;

/** A value that knows where it was written. Each {@code as} method converts it or says why it cannot. */
public final class YamlValue {
    // No leading zeros: YAML 1.1 reads 010 as eight and YAML 1.2 as ten.
    private static final String DIGITS = "(?:0|[1-9][0-9_]{0,30})";
    private static final String DECIMAL = DIGITS + "(?:\\.[0-9]{1,30})?";
    private static final Pattern WHOLE = Pattern.compile("[-+]?" + DIGITS);
    private static final Pattern NUMBER = Pattern.compile("[-+]?" + DECIMAL);
    private static final Pattern SHARE = Pattern.compile("[+]?(" + DECIMAL + ")( ?%)?");
    private static final Pattern DURATION = Pattern.compile("([-+]?" + DECIMAL + ") ?(us|ms|s|m|h)");

    private final String source;
    private final String path;
    private final Node node;

    YamlValue(String source, String path, Node node) {
        this.source = source;
        this.path = path;
        this.node = node;
    }

    /** For checks of the caller's own: {@code throw value.error("must come after the start")}. */
    public InputException error(String cause) {
        return Yaml.error(source, line(), path.isEmpty() ? cause : path + ": " + cause);
    }

    public int line() {
        return node.getStartMark().orElseThrow().getLine() + 1;
    }

    public boolean isMap() {
        return node instanceof MappingNode;
    }

    public boolean isList() {
        return node instanceof SequenceNode;
    }

    public String asString() {
        if (!(node instanceof ScalarNode scalar)) {
            throw error("expected a single value, found " + (isMap() ? "keys and values" : "a list"));
        }
        if (scalar.getValue().isEmpty()) {
            throw error("has no value");
        }
        return scalar.getValue();
    }

    /** With no user, password or fragment. */
    public URI asHttpUrl(String expected) {
        InputException wrong = error("expected " + expected + ", found '" + asString() + "'");
        URI url;
        try {
            url = new URI(asString());
        } catch (URISyntaxException e) {
            throw wrong;
        }
        if (url.getHost() == null
                || url.getUserInfo() != null
                || url.getFragment() != null
                || url.getPort() == 0
                || url.getPort() > 65_535
                || !("https".equals(url.getScheme()) || "http".equals(url.getScheme()))) {
            throw wrong;
        }
        return url;
    }

    public boolean asBoolean() {
        return switch (asString()) {
            case "true", "True", "TRUE" -> true;
            case "false", "False", "FALSE" -> false;
            default -> throw expected("true or false");
        };
    }

    public int asInt(int min, int max) {
        return (int) asLong(min, max);
    }

    /** Digits may be grouped with underscores. Both bounds are included. */
    public long asLong(long min, long max) {
        if (WHOLE.matcher(asString()).matches()) {
            BigInteger value = decimal(asString()).toBigInteger();
            if (value.bitLength() < Long.SIZE && value.longValue() >= min && value.longValue() <= max) {
                return value.longValue();
            }
        }
        throw expected("a whole number from " + min + " to " + max);
    }

    public double asDouble(double min, double max) {
        if (NUMBER.matcher(asString()).matches()) {
            double value = decimal(asString()).doubleValue();
            if (value >= min && value <= max) {
                return value;
            }
        }
        throw expected("a number from " + plain(min) + " to " + plain(max));
    }

    /** From 0 to 1, written as {@code 0.25} or {@code 25%}. */
    public double asShare() {
        Matcher match = SHARE.matcher(asString());
        if (match.matches()) {
            double share = decimal(match.group(1))
                    .movePointLeft(match.group(2) == null ? 0 : 2)
                    .doubleValue();
            if (share <= 1) {
                return share;
            }
        }
        throw expected("a share from 0 to 1, or from 0% to 100%");
    }

    /** A length of time with its unit, such as {@code 250us}, {@code 20ms}, {@code 1.5s}, {@code 10m} or {@code 1h}. */
    public Duration asDuration() {
        Duration duration = asSignedDuration();
        if (duration.isNegative()) {
            throw expected("a time that is not negative");
        }
        return duration;
    }

    public Duration asSignedDuration() {
        Matcher match = DURATION.matcher(asString());
        if (!match.matches()) {
            throw expected("a time with a unit (us, ms, s, m or h), such as 4s");
        }
        long unitNanos = switch (match.group(2)) {
            case "us" -> 1_000L;
            case "ms" -> 1_000_000L;
            case "s" -> 1_000_000_000L;
            case "m" -> 60_000_000_000L;
            default -> 3_600_000_000_000L;
        };
        BigInteger nanos =
                decimal(match.group(1)).multiply(BigDecimal.valueOf(unitNanos)).toBigInteger();
        if (nanos.bitLength() >= Long.SIZE - 2) {
            throw expected("a shorter time");
        }
        return Duration.ofNanos(nanos.longValue());
    }

    /** The constant whose name, in lower case, is this value. */
    public <E extends Enum<E>> E asEnum(Class<E> type) {
        List<E> constants = List.of(type.getEnumConstants());
        List<String> names = constants.stream()
                .map(each -> each.name().toLowerCase(Locale.ROOT))
                .toList();
        int position = names.indexOf(asString());
        if (position < 0) {
            throw expected("one of " + String.join(", ", names));
        }
        return constants.get(position);
    }

    public List<YamlValue> asList() {
        if (!(node instanceof SequenceNode sequence)) {
            throw error("expected a list, as [a, b] or with '- ' before each item");
        }
        return sequence.getValue().stream()
                .map(item -> new YamlValue(source, path, item))
                .toList();
    }

    /** A mapping that may have only these keys. */
    public YamlMap asMap(String... keys) {
        return new YamlMap(this, entries(Arrays.asList(keys)::contains, String.join(", ", keys)));
    }

    /** A mapping whose keys are the user's own names, in the order written. */
    public Map<String, YamlValue> asEntries() {
        return entries(key -> true, "");
    }

    private Map<String, YamlValue> entries(Predicate<String> known, String knownKeys) {
        if (!(node instanceof MappingNode mapping)) {
            throw error("expected keys and values");
        }
        Map<String, YamlValue> entries = new LinkedHashMap<>();
        for (NodeTuple tuple : mapping.getValue()) {
            YamlValue key = new YamlValue(source, path, tuple.getKeyNode());
            String name = key.asString();
            if (!known.test(name)) {
                throw key.error("unknown key '" + name + "'; expected one of " + knownKeys);
            }
            String childPath = path.isEmpty() ? name : path + "." + name;
            YamlValue earlier = entries.put(name, new YamlValue(source, childPath, tuple.getValueNode()));
            if (earlier != null) {
                throw key.error("duplicate key '" + name + "', first set on line " + earlier.line());
            }
        }
        return entries;
    }

    private InputException expected(String what) {
        return error("expected " + what + ", found '" + asString() + "'");
    }

    /** Rounded down, so that the bound as shown is itself allowed. */
    private static String plain(double bound) {
        return BigDecimal.valueOf(bound)
                .round(new MathContext(4, RoundingMode.DOWN))
                .stripTrailingZeros()
                .toPlainString();
    }

    private static BigDecimal decimal(String text) {
        return new BigDecimal(text.replace("_", ""));
    }
}
