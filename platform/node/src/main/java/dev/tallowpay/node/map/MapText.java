package dev.tallowpay.node.map;

import com.google.protobuf.ByteString;
import dev.tallowpay.node.map.Posting.Stage;
import dev.tallowpay.rpc.SlotTable;
import dev.tallowpay.rpc.Tier;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.NoSuchElementException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The map as it is stored and sent: a line for each fact, in words that a person can read. */
public final class MapText {
    private static final String HEADING = "tallowpay-map 1";

    private MapText() {}

    public static String format(ClusterMap map) {
        List<String> lines = new ArrayList<>(List.of(HEADING, "version " + map.version()));
        if (map.lineage().agreed() != map.version()) {
            lines.add("agreed " + map.lineage().agreed());
        }
        map.lineage()
                .breaks()
                .forEach(stamp -> lines.add("break " + HexFormat.of().toHexDigits(stamp)));
        lines.add("slots " + format(map.slots()));
        for (Machine machine : map.machines()) {
            String tiers = machine.tiers().stream().sorted().map(Tier::label).collect(Collectors.joining(","));
            lines.add(String.join(" ", "host", machine.name(), machine.address(), tiers));
        }
        map.postings().forEach(posting -> lines.add("node " + format(posting)));
        return String.join("\n", lines) + "\n";
    }

    /** Throws {@link IllegalArgumentException} if this is no map. */
    public static ClusterMap parse(String text) {
        List<String> lines = text.lines().toList();
        if (lines.size() < 3 || !lines.getFirst().equals(HEADING)) {
            throw new IllegalArgumentException("it does not begin as a map of this release does");
        }
        try {
            return new ClusterMap(
                    lineage(text),
                    facts(lines, "host").map(MapText::machine).toList(),
                    facts(lines, "node").map(MapText::posting).toList(),
                    parseSlots(facts(lines, "slots").toList().getFirst()));
        } catch (IndexOutOfBoundsException | NoSuchElementException e) {
            throw new IllegalArgumentException("a line is missing or cut short", e);
        }
    }

    /** Reads only the first lines. */
    static Lineage lineage(String text) {
        List<String> head =
                text.lines().takeWhile(line -> !line.startsWith("slots ")).toList();
        int version = Integer.parseInt(facts(head, "version").toList().getFirst());
        return new Lineage(
                version,
                facts(head, "agreed").map(Integer::parseInt).findAny().orElse(version),
                facts(head, "break").map(HexFormat::fromHexDigitsToLong).toList());
    }

    public static String format(SlotTable slots) {
        return slots.foundingShards() + " "
                + Base64.getEncoder().encodeToString(slots.moves().toByteArray());
    }

    public static SlotTable parseSlots(String text) {
        String[] words = text.split(" ", -1);
        return new SlotTable(
                Integer.parseInt(words[0]),
                ByteString.copyFrom(Base64.getDecoder().decode(words[1])));
    }

    public static String format(Posting node) {
        Posting.Ports ports = node.ports();
        return Stream.of(
                        node.tier().label(),
                        node.index(),
                        node.stage().name().toLowerCase(Locale.ROOT),
                        node.host(),
                        node.address(),
                        ports.link(),
                        ports.admin(),
                        ports.http(),
                        node.generation(),
                        node.spare() ? "spare" : "-")
                .map(String::valueOf)
                .collect(Collectors.joining(" "));
    }

    public static Posting posting(String text) {
        String[] words = text.split(" ", -1);
        return new Posting(
                tier(words[0]),
                Integer.parseInt(words[1]),
                Stage.valueOf(words[2].toUpperCase(Locale.ROOT)),
                words[3],
                words[4],
                new Posting.Ports(Integer.parseInt(words[5]), Integer.parseInt(words[6]), Integer.parseInt(words[7])),
                Integer.parseInt(words[8]),
                words[9].equals("spare"));
    }

    private static Machine machine(String text) {
        String[] words = text.split(" ", -1);
        return new Machine(
                words[0],
                words[1],
                Stream.of(words[2].split(",", -1))
                        .filter(word -> !word.isEmpty())
                        .map(MapText::tier)
                        .collect(Collectors.toUnmodifiableSet()));
    }

    private static Tier tier(String label) {
        return Tier.valueOf(label.toUpperCase(Locale.ROOT));
    }

    private static Stream<String> facts(List<String> lines, String kind) {
        String prefix = kind + " ";
        return lines.stream().filter(line -> line.startsWith(prefix)).map(line -> line.substring(prefix.length()));
    }
}
