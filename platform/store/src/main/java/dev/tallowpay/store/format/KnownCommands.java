package dev.tallowpay.store.format;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.GenericDescriptor;
import com.google.protobuf.WireFormat;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.v4.Notice;
import dev.tallowpay.store.api.v4.Request;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Which fields the log's commands may have in each format. Protobuf passes over a field that it does not know, so one
 * replica would ignore what another acts on. A field that is not listed here is in no format, whatever the .proto files say.
 */
public final class KnownCommands {
    /** Data of an earlier one is converted before this build serves it. */
    public static final int BASE_FORMAT = 4;

    /** From this one on, a stock begins a new count, buyers wait for reserved units, and lost holds can be restored. */
    public static final int STOCK_FORMAT = 5;

    /** From this one on, cursors have digests, which the gateways of earlier releases refuse. */
    public static final int CURSOR_FORMAT = 5;

    /** From this one on, a credit's entry says when it arrived. */
    public static final int TRANSIT_FORMAT = 6;

    /** From this one on, a product's old terms are barred before its seller hears of new ones. */
    public static final int BARS_FORMAT = 6;

    /** From this one on, an outage of the archive can put off the expiry of holds. */
    public static final int REPRIEVE_FORMAT = 6;

    /** From this one on, open reservations are bounded in bytes. */
    public static final int ROOM_FORMAT = 6;

    /** From this one on, there are offers, fees, card orders and revocations. */
    public static final int MARKET_FORMAT = 7;

    /** From this one on, a leader logs checkouts and their credits as records, and one item of an index ends an owner's block. */
    public static final int RECORD_FORMAT = 7;

    /** From this one on, a segment also ends by the size of its items, which have their owners' names. */
    public static final int ITEM_BYTES_FORMAT = 8;

    /** From this one on, no command inherits from an earlier entry, and digests cover all of the group's own state. */
    public static final int REPLAY_FORMAT = 8;

    /** From this one on, units that return to a full shelf are dropped. */
    public static final int FULL_SHELF_FORMAT = 8;

    /** From this one on, a shopper's unfunded card order is also a row. */
    public static final int UNFUNDED_FORMAT = 8;

    /** From this one on, slots take along their group's grace and its fence for all reservations. */
    public static final int BINDINGS_FORMAT = 8;

    /** From this one on, slots remember their losses, and the parties of an order are brought to agree after one. */
    public static final int LOSS_FORMAT = 8;
    /** From this one on, the store itself refuses revoked tokens and ended offers, and both go by its clock. */
    public static final int WARRANT_FORMAT = 8;

    /** From this one on, fundings that are under way count against their operator's floor. */
    public static final int PLEDGE_FORMAT = 8;

    /** From this one on, a flush may write accounts in pages, and leave their rows out of date. */
    public static final int PAGES_FORMAT = 9;

    /** From this one on, the pages of history's indexes have columns of bits, and the filters of its keys have files of their own. */
    public static final int INDEX_FORMAT = 9;

    /** From this one on, an entry's checkouts and a parcel's sales are logged as compressed columns. */
    public static final int PACKED_LOG_FORMAT = 9;

    /** From this one on, each pledge has a name, and an operator's fees count against its floor until they are returned. */
    public static final int NAMED_PLEDGE_FORMAT = 9;

    /** From this one on, a segment's blocks are packed. */
    public static final int PACKED_BLOCKS_FORMAT = 9;

    /** From this one on, a command can have a list of numbers. Earlier replicas took it for a field of another type. */
    private static final int PACKED_FORMAT = 8;

    /** Any change to commands, stored records, StorageKeys or Placement that older code would misread needs a new one. */
    public static final int NEWEST_FORMAT = 9;

    /** Each line has a message or enum, and its numbers. A released format never changes. */
    static final String FORMAT_4 = """
            Request 1 2 3 6 7 8
            Command 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15
            Write 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19
            Party 1 2 3 4
            Key 1 2 3
            Text 1 2 3
            Checkout 1 2 3 4 5 6
            OrderLine 1 2 3
            TopUp 1 2 3
            Payout 1 2 3
            Refund 1 2 3
            OrderId 1 2
            Capture 1 2
            ChangeStock 1 2
            CloseKey
            Product 1 2 3 4
            CartLine 1 2 3
            Decline 1 2 3
            Decline.Reason 0 1 2 3 4 5 6 7 8 9 10 11
            Rejection 1 2
            Rejection.Reason 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14
            Reserve 1 2 3 4
            Fence 1 2 3 4 5
            Deliver 1 2
            Parcel 1 2 3 4 5 6
            Recollection 1 2 3 4 5
            Mark 1 2
            Receipts 1
            Receipt 1 2 3 4 5 6
            AcceptLoss 1
            Recount 1
            Recount.Item 1 2 3 4 5
            Tick 1
            MoveStep 1 2 3 4
            Reopen 1 2
            Move 1 2 3
            ShipmentReceipt 1 2 3 4 5 6 7
            Shipment 1 2 3 4 5 6 7 8 9 10 11 12
            Shipment.Row 1 2
            Seal
            Archived 1 2 3
            ObjectRef 1 3 4 5 6 7
            ObjectRef.Kind 0 1 2 3
            Probe 1 2
            CloseGroup
            Detach 1 2 3 4
            Recalled 1 2 3
            SettledKey 1 2 3
            Applied 1 2 3 4
            Cart 1
            Entry 1 2 3 4 5 6 7 8 9 10 11 12
            Entry.Kind 0 1 2 3 4 5 6 7
            OrderStatus 1 2 3 4
            OrderStatus.State 0 1 2 3
            Event 1 2
            Notice 1 2 3 4 5 6 7
            """;

    private static final String FORMAT_5 = """
            Write 20
            ChangePrice 1 2 3
            Command 16
            RestoreHold 1 2 3
            """;

    private static final String FORMAT_6 = """
            Request 9
            Command 17 18 19
            Bar 1 2
            Bar.Item 1 2 3
            Shipment 13
            Reprieve 1 2
            """;

    private static final String FORMAT_7 = """
            Write 50
            Checkout 15
            Notice 15
            Applied 50 51
            Parcel 7
            Checkout 7
            Terms 1 2 3 4 5 6
            Adjustment 1 2
            Adjustment.Kind 0 1 2
            Decline.Reason 12
            Write 21 22
            Refer 1 2
            Fund 1 2 3
            Applied 5
            Entry 14 15
            Entry.Kind 8 9
            OrderStatus 5 6 7 8 9
            OrderStatus.State 4
            """;

    private static final String FORMAT_8 = """
            Write 62
            Applied 62
            Command 30
            Reconcile 1 2 3
            OrderEntry 1 2
            LostPayments 1
            LostPayments.Item 1 2
            OrderStatus 10
            Shipment 20
            Write 55
            Warrant 1 2 3 4 5 6
            Command 55 56
            EndOffers 1 2
            Token 1 2 3
            Shipment 55
            Shipment 14 15
            SlotsGrace 1 2
            Grace 1 2
            Reprieve 3
            """;

    private static final String FORMAT_9 = """
            """;

    public static final KnownCommands OF_THIS_BUILD =
            new KnownCommands(Map.of(4, FORMAT_4, 5, FORMAT_5, 6, FORMAT_6, 7, FORMAT_7, 8, FORMAT_8, 9, FORMAT_9));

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
        request = typeOf(Request.getDescriptor(), since);
    }

    public int newest() {
        return newest;
    }

    /** The first thing in a command that the format does not have. */
    public Optional<String> unknownIn(byte[] command, int format) {
        try {
            return Optional.ofNullable(unknownIn(request, new FieldReader(Span.of(command)), format));
        } catch (IllegalStateException | IndexOutOfBoundsException e) {
            return Optional.of("malformed protobuf");
        }
    }

    /** No listed message contains itself, so the depth is bounded. */
    private static @Nullable String unknownIn(Type type, FieldReader field, int format) {
        while (field.next()) {
            Member member = type.memberIn(format, field.number());
            if (member == null || member.wireType() != WireFormat.getTagWireType(field.tag())) {
                return "field " + field.number() + " of " + type.name;
            }
            Type contents = member.contents();
            if (contents != null && member.wireType() == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                int outer = field.enter();
                String unknown = unknownIn(contents, field, format);
                if (unknown != null) {
                    return unknown;
                }
                field.leave(outer);
            } else if (contents != null && contents.memberIn(format, field.integer()) == null) {
                return "value " + field.integer() + " of " + contents.name;
            }
        }
        return null;
    }

    private static Type typeOf(Descriptor message, Map<String, Map<Integer, Integer>> since) {
        Type type = new Type(nameOf(message));
        numbersOf(type, since).forEach((number, format) -> {
            FieldDescriptor field = message.findFieldByNumber(number);
            type.members[number] = field.isPacked()
                    ? new Member(Math.max(format, PACKED_FORMAT), WireFormat.WIRETYPE_LENGTH_DELIMITED, null)
                    : new Member(format, field.getLiteType().getWireType(), contentsOf(field, since));
        });
        return type;
    }

    private static @Nullable Type contentsOf(FieldDescriptor field, Map<String, Map<Integer, Integer>> since) {
        if (field.getType() == FieldDescriptor.Type.ENUM) {
            Type values = new Type(nameOf(field.getEnumType()));
            numbersOf(values, since)
                    .forEach((number, format) ->
                            values.members[number] = new Member(format, WireFormat.WIRETYPE_VARINT, null));
            return values;
        }
        if (field.equals(Parcel.getDescriptor().findFieldByNumber(Parcel.SENDS_FIELD_NUMBER))) {
            return typeOf(Notice.getDescriptor(), since);
        }
        return field.getType() == FieldDescriptor.Type.MESSAGE ? typeOf(field.getMessageType(), since) : null;
    }

    private static Map<Integer, Integer> numbersOf(Type type, Map<String, Map<Integer, Integer>> since) {
        return Objects.requireNonNull(since.get(type.name), type.name);
    }

    /** Without its package. */
    private static String nameOf(GenericDescriptor type) {
        return type.getFullName().substring(type.getFile().getPackage().length() + 1);
    }
}
