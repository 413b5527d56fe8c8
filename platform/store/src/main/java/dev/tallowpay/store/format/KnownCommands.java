package dev.tallowpay.store.format;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Send;
import dev.tallowpay.store.api.StoreRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Which fields the log's commands may have in each format. Protobuf passes over a field that it does not know, so one
 * replica would ignore what another acts on. A field that is not listed here is in no format, whatever store.proto says.
 */
public final class KnownCommands {
    /** Formats 1 and 2 have fewer commands, and a state leaves them as soon as it is opened. */
    public static final int BASE_FORMAT = 3;

    /** Any change to commands, records.proto, StorageKeys or Placement that older code would misread needs a new one. */
    public static final int NEWEST_FORMAT = 3;

    /** Each line has a message or enum, and its numbers. A released format never changes. */
    static final String FORMAT_3 = """
            StoreRequest 1 2 3 4 9 10 11 12 13
            Transaction 1 2 3 4
            SoleCredit 1 2 3
            OnceKey 1 2 3 4
            Branch 1 2 3 4 5 6
            Action 0 1 2
            Counter 1 2 3 4
            Condition 1 2 3 4
            InRange 1 2 3
            FewerRows 1 2
            Mutation 1 2 3 4
            Put 1 2 3 4
            Add 1 2
            Append 1 2
            Send 1 2 3 4 5
            Transfer 1 2 3 4 5 6 7
            Credit 1 2 3 4 5 6
            KeyRef 1 2 3
            Read 1 2 3 4
            Scan 1 2 3
            Page 1 2 3
            Row 1 2 3
            Parcel 1 2 3 4 5 6
            Mark 1 2
            Recollection 1 2 3 4 5
            AcceptLoss
            Deliver 1 2
            Receipt 1 2 3 4 5 6
            Receipts 1
            Move 1 2
            Advance 1
            Shipment 1 2 3 4 5 6 7 8 9 10 11
            Opening 1 2 3
            Entry 1 2
            ShipmentReceipt 1 2 3 4 5 6 7
            """;

    public static final KnownCommands OF_THIS_BUILD = new KnownCommands(Map.of(BASE_FORMAT, FORMAT_3));

    private static final int MOST_NUMBERS = 64;

    /** A message's fields or an enum's values, by number. */
    private static final class Type {
        final String name;
        final @Nullable Member[] members = new Member[MOST_NUMBERS];

        Type(String name) {
            this.name = name;
        }

        @Nullable
        Member memberIn(int format, long number) {
            Member member = number >= 0 && number < MOST_NUMBERS ? members[(int) number] : null;
            return member != null && member.since() <= format ? member : null;
        }
    }

    /** @param contents null unless it is a message or an enum */
    private record Member(int since, int wireType, @Nullable Type contents) {}

    private final int newest;
    private final Type request;

    /** @param additions what each format adds to the one before it */
    KnownCommands(Map<Integer, String> additions) {
        Map<String, Map<Integer, Integer>> since = new HashMap<>();
        additions.forEach((format, lines) -> lines.lines().forEach(line -> {
            String[] words = line.split(" ", -1);
            Map<Integer, Integer> numbers = since.computeIfAbsent(words[0], _ -> new HashMap<>());
            for (int i = 1; i < words.length; i++) {
                numbers.put(Integer.valueOf(words[i]), format);
            }
        }));
        newest = additions.keySet().stream().max(Integer::compare).orElseThrow();
        request = typeOf(StoreRequest.getDescriptor(), since);
    }

    public int newest() {
        return newest;
    }

    /** The first thing in a command that the format does not have. */
    public Optional<String> unknownIn(byte[] command, int format) {
        try {
            return Optional.ofNullable(unknownIn(request, Span.of(command), format));
        } catch (IllegalStateException | IndexOutOfBoundsException e) {
            return Optional.of("malformed protobuf");
        }
    }

    /** No listed message contains itself, so the depth is bounded. */
    private static @Nullable String unknownIn(Type type, Span message, int format) {
        for (FieldReader field = new FieldReader(message); field.next(); ) {
            Member member = type.memberIn(format, field.number());
            if (member == null || member.wireType() != WireFormat.getTagWireType(field.tag())) {
                return "field " + field.number() + " of " + type.name;
            }
            Type contents = member.contents();
            if (contents != null && member.wireType() == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                String unknown = unknownIn(contents, field.span(), format);
                if (unknown != null) {
                    return unknown;
                }
            } else if (contents != null && contents.memberIn(format, field.integer()) == null) {
                return "value " + field.integer() + " of " + contents.name;
            }
        }
        return null;
    }

    private static Type typeOf(Descriptor message, Map<String, Map<Integer, Integer>> since) {
        Type type = new Type(message.getName());
        numbersOf(type, since).forEach((number, format) -> {
            FieldDescriptor field = message.findFieldByNumber(number);
            type.members[number] = new Member(format, field.getLiteType().getWireType(), contentsOf(field, since));
        });
        return type;
    }

    private static @Nullable Type contentsOf(FieldDescriptor field, Map<String, Map<Integer, Integer>> since) {
        if (field.getType() == FieldDescriptor.Type.ENUM) {
            Type values = new Type(field.getEnumType().getName());
            numbersOf(values, since)
                    .forEach((number, format) ->
                            values.members[number] = new Member(format, WireFormat.WIRETYPE_VARINT, null));
            return values;
        }
        if (field.equals(Parcel.getDescriptor().findFieldByNumber(Parcel.SENDS_FIELD_NUMBER))) {
            return typeOf(Send.getDescriptor(), since);
        }
        return field.getType() == FieldDescriptor.Type.MESSAGE ? typeOf(field.getMessageType(), since) : null;
    }

    private static Map<Integer, Integer> numbersOf(Type type, Map<String, Map<Integer, Integer>> since) {
        return Objects.requireNonNull(since.get(type.name), type.name);
    }
}
