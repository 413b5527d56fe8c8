package dev.tallowpay.store.history;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.v4.CreditQuery;
import dev.tallowpay.store.api.v4.Events;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Recalled;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.history.segment.OwnerPart;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** What may be asked of one owner's sealed history. Equal questions have equal answers. */
sealed interface Question<T> {
    /** A parsed message takes several times its serialized size. */
    int HEAP_PER_BYTE = 6;

    Party owner();

    Fetch.Kind cost();

    T answer(Search search) throws IOException;

    /** All that the answer needs of a block. */
    OwnerPart excerpt(OwnerPart part) throws IOException;

    /** Its search ends once the excerpts so far have entries of so many bytes. */
    default int enoughBytes() {
        return Integer.MAX_VALUE;
    }

    int heapBytes(T answer);

    record OfKey(Party owner, Text key) implements Question<Recalled> {
        @Override
        public Fetch.Kind cost() {
            return Fetch.Kind.RECORD;
        }

        @Override
        public Recalled answer(Search search) throws IOException {
            return search.key(key);
        }

        @Override
        public OwnerPart excerpt(OwnerPart part) {
            return part.onlyKey(key);
        }

        @Override
        public int heapBytes(Recalled answer) {
            return HEAP_PER_BYTE * answer.getSerializedSize();
        }
    }

    /** The answer has an {@link Events} for each order. */
    record OfOrders(Party owner, PackedMessages orders, Fetch.Kind cost) implements Question<PackedMessages> {
        OfOrders(Party owner, List<OrderId> orders) {
            this(owner, new PackedMessages(orders), orders.size() > 1 ? Fetch.Kind.STATEMENT : Fetch.Kind.CREDITS);
        }

        static List<SealedOrder> unpack(PackedMessages answer) {
            return answer.unpack(Events.parser()).stream()
                    .map(order -> new SealedOrder(order.getEventsList()))
                    .toList();
        }

        @Override
        public PackedMessages answer(Search search) throws IOException {
            return new PackedMessages(search.orders(orders.unpack(OrderId.parser())).stream()
                    .map(order ->
                            Events.newBuilder().addAllEvents(order.events()).build())
                    .toList());
        }

        @Override
        public OwnerPart excerpt(OwnerPart part) throws IOException {
            Set<ByteString> serials = orders.unpack(OrderId.parser()).stream()
                    .map(OrderId::getSerial)
                    .collect(Collectors.toSet());
            return part.only(part.withSerials(serials)::containsKey);
        }

        @Override
        public int heapBytes(PackedMessages answer) {
            return orders.heapBytes() + answer.heapBytes();
        }
    }

    record OfCredit(Party owner, CreditQuery credit) implements Question<Boolean> {
        @Override
        public Fetch.Kind cost() {
            return Fetch.Kind.CREDITS;
        }

        @Override
        public Boolean answer(Search search) throws IOException {
            return search.hasCredit(credit);
        }

        @Override
        public OwnerPart excerpt(OwnerPart part) throws IOException {
            return part.only(part.withSerials(Set.of(credit.getSerial()))::containsKey);
        }

        @Override
        public int heapBytes(Boolean answer) {
            return 0;
        }
    }

    record OfDigest(Party owner, long sequence, long digest) implements Question<Boolean> {
        @Override
        public Fetch.Kind cost() {
            return Fetch.Kind.RECORD;
        }

        @Override
        public Boolean answer(Search search) throws IOException {
            return search.hasEntry(sequence, digest);
        }

        @Override
        public OwnerPart excerpt(OwnerPart part) {
            return part.only(each -> each == sequence);
        }

        @Override
        public int heapBytes(Boolean answer) {
            return 0;
        }
    }

    /** Its answer stays serialized. A cache full of parsed entries would make every collection of garbage long. */
    record OfEntries(Party owner, EntryRange range) implements Question<byte[]> {
        @Override
        public Fetch.Kind cost() {
            return range.count() > 1 ? Fetch.Kind.STATEMENT : Fetch.Kind.RECORD;
        }

        @Override
        public byte[] answer(Search search) throws IOException {
            return search.entries(range);
        }

        @Override
        public OwnerPart excerpt(OwnerPart part) throws IOException {
            return part.only(range::has);
        }

        @Override
        public int enoughBytes() {
            return EntryRange.READ_BYTES;
        }

        @Override
        public int heapBytes(byte[] answer) {
            return answer.length;
        }
    }
}
