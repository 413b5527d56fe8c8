package dev.tallowpay.convert;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Applied;
import dev.tallowpay.store.api.v4.CloseKey;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.CreditQuery;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.EventsQuery;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.Nothing;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.OrderStatus;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.ProductsQuery;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Refund;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.model.ModelGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The model of format 4 is given the writes that the old release decided. The converted groups must then answer as it does. */
class ModelAgreementTest {
    private final ModelGroup model = new ModelGroup(0, Groups.OPENING_CREDIT, _ -> 0);

    /** The last under each key, with the time of the old log. */
    private final Map<String, Map.Entry<Long, Write>> writes = new LinkedHashMap<>();

    @ParameterizedTest
    @ValueSource(ints = {58})
    void convertedGroupsSettleAndThenAnswerAsTheModelDoes(int seed, @TempDir Path dir) throws IOException {
        try (Sample sample = Sample.of(seed);
                Groups groups = Groups.converted(sample, dir)) {
            model.stayIn(KnownCommands.BASE_FORMAT);
            long endMs = feedModel(sample.lines("writes"));
            List<Party> owners = writes.values().stream()
                    .map(write -> write.getValue().getOwner())
                    .distinct()
                    .toList();
            assertThat(owners.stream().flatMap(owner -> linesOf(owner, groups)))
                    .containsExactlyInAnyOrderElementsOf(sample.lines("events"));

            groups.settle();

            groups.all().forEach(group -> assertThat(group.state.status()).doesNotContainKey("history_lost"));
            owners.forEach(owner -> assertSameOwner(groups, owner));
            writes.values().stream()
                    .filter(write -> !isEdit(write.getValue())
                            || write.getKey() > endMs - Duration.ofDays(1).toMillis())
                    .forEach(write -> assertThat(
                                    same(groups, write.getValue()).getDecision().getReplayed())
                            .isTrue());
            writes.values().stream()
                    .map(Map.Entry::getValue)
                    .filter(Write::hasCheckout)
                    .forEach(checkout -> refundTheRest(groups, checkout));
            groups.settle();
            owners.forEach(owner -> assertSameOwner(groups, owner));
        }
    }

    /** An edit's key may have been forgotten and used again, so the model gets only the last write under its own. */
    private long feedModel(List<String> lines) {
        List<Write> newestFirst = new ArrayList<>();
        long endMs = 0;
        for (String line : lines.reversed()) {
            List<String> words = List.of(line.split(" ", 5));
            Write.Builder write = writeOf(List.of(words.get(4).split(" ", -1))).setOwner(party(words.get(1)));
            if (!words.get(3).equals("0")) {
                write.setDecline(Decline.newBuilder().setReasonValue(Integer.parseInt(words.get(3))));
            }
            write.setKey(key(
                    words.get(2),
                    write.hasCloseKey() ? "" : Integer.toHexString(words.get(4).hashCode())));
            endMs = Math.max(endMs, Long.parseLong(words.getFirst()));
            if (writes.putIfAbsent(
                            words.get(1) + " " + words.get(2), Map.entry(Long.valueOf(words.getFirst()), write.build()))
                    != null) {
                write.setKey(key("forgotten " + newestFirst.size(), ""));
            }
            newestFirst.add(write.build());
        }
        newestFirst
                .reversed()
                .forEach(write -> ask(Groups.request(Command.newBuilder().setWrite(write))));
        return endMs;
    }

    private void assertSameOwner(Groups groups, Party owner) {
        same(groups, about(owner).setAccount(Nothing.getDefaultInstance()));
        if (owner.hasShopper()) {
            same(groups, about(owner).setCart(Nothing.getDefaultInstance()));
        } else if (owner.hasMerchant()) {
            same(groups, about(owner).setProducts(ProductsQuery.newBuilder().setLimit(100)));
        }
        for (boolean orders : List.of(false, true)) {
            Request page = page(owner, orders);
            assertThat(groups.ask(page))
                    .singleElement()
                    .satisfies(answer ->
                            assertThat(entriesOf(answer)).containsExactlyInAnyOrderElementsOf(entriesOf(ask(page))));
        }
    }

    private void refundTheRest(Groups groups, Write checkout) {
        Party merchant = Names.merchant(checkout.getCheckout().getMerchant());
        OrderId order = OrderId.newBuilder()
                .setShopper(checkout.getOwner().getShopper())
                .setSerial(Names.serial(checkout.getKey().getText()))
                .build();
        OrderStatus status = ask(Groups.request(about(merchant).setOrder(order)))
                .getFindings()
                .getOrder()
                .getStatus();
        long left = status.getCaptured() - status.getRefunded();
        for (long amount : List.of(left + 1, Math.max(1, left))) {
            same(
                    groups,
                    Write.newBuilder()
                            .setOwner(merchant)
                            .setKey(key(
                                    order.getShopper()
                                            + Names.spell(checkout.getKey().getText()) + "/" + amount,
                                    "f"))
                            .setRefund(Refund.newBuilder().setOrder(order).setAmount(amount))
                            .setEpoch(9)
                            .build());
        }
    }

    /** Without what the old formats lacked, and the times, which the model makes up. */
    private static List<Entry> entriesOf(Answer page) {
        assertThat(page.getFindings().hasEvents()).isTrue();
        return page.getFindings().getEvents().getEventsList().stream()
                .map(event -> event.getEntry().toBuilder().clearTimeMs().clearLines())
                .map(entry -> entry.setStatus(entry.getStatus().toBuilder().clearVersion()))
                .map(entry -> entry.getKind() == Entry.Kind.REFUND ? entry.clearStatus() : entry)
                .map(entry -> entry.getKind() == Entry.Kind.TOP_UP ? entry.clearSerial() : entry)
                .map(Entry.Builder::build)
                .toList();
    }

    private static Stream<String> linesOf(Party owner, Groups groups) {
        return groups.ask(page(owner, false)).stream()
                .flatMap(answer -> answer.getFindings().getEvents().getEventsList().stream())
                .map(event -> "%s %s %s %s %s"
                        .formatted(
                                Names.subject(owner),
                                event.getSequence(),
                                event.getEntry().getChange(),
                                Names.subject(event.getEntry().getCounterparty()),
                                event.getEntry().getTimeMs()));
    }

    private void same(Groups groups, Query.Builder query) {
        Request request = Groups.request(query);
        assertThat(groups.ask(request))
                .map(Answer::getFindings)
                .containsExactly(ask(request).getFindings());
    }

    private Answer same(Groups groups, Write write) {
        Request request = Groups.request(Command.newBuilder().setWrite(write));
        Answer.Builder expected = ask(request).toBuilder();
        Answer answer = groups.ask(request).getFirst();
        if (write.hasTopUp()) {
            Applied applied = answer.getDecision().getApplied();
            Query.Builder credit = about(Names.shopper(write.getTopUp().getShopper()))
                    .setFindCredit(
                            CreditQuery.newBuilder().setPayer(write.getOwner()).setSerial(applied.getCredit()));
            assertThat(!applied.hasCredit()
                            || groups.ask(Groups.request(credit))
                                    .getFirst()
                                    .getFindings()
                                    .getCreditFound())
                    .as("the credit that a replay waits for")
                    .isTrue();
            expected.getDecisionBuilder().setApplied(applied);
        }
        assertThat(answer).as("%s", write).isEqualTo(expected.build());
        return answer;
    }

    private Answer ask(Request request) {
        return model.answer(request, TestReplica.CLOCK_MS, 0);
    }

    private static Write.Builder writeOf(List<String> words) {
        Write.Builder write = Write.newBuilder();
        String last = words.getLast();
        switch (words.getFirst()) {
            case "checkout" ->
                write.getCheckoutBuilder()
                        .setMerchant(idOf(words.get(1)))
                        .addLinesBuilder()
                        .setSku("a")
                        .setQuantity(1)
                        .setPrice(Long.parseLong(last));
            case "top-up" ->
                write.getTopUpBuilder().setShopper(idOf(words.get(1))).setAmount(Long.parseLong(last));
            case "refund" ->
                write.getRefundBuilder()
                        .setAmount(Long.parseLong(last))
                        .getOrderBuilder()
                        .setShopper(words.get(1).substring(21))
                        .setSerial(ByteString.copyFrom(
                                Base64.getUrlDecoder().decode(words.get(1).substring(0, 16))));
            case "add" ->
                write.getAddToCartBuilder()
                        .setMerchant(idOf(words.get(1)))
                        .setSku(words.get(2))
                        .setQuantity(Integer.parseInt(last));
            case "remove" ->
                write.getRemoveFromCartBuilder().setMerchant(idOf(words.get(1))).setSku(last);
            case "price" -> write.getPutProductBuilder().setSku(words.get(1)).setPrice(Long.parseLong(last));
            default -> write.setCloseKey(CloseKey.getDefaultInstance());
        }
        return write;
    }

    private static boolean isEdit(Write write) {
        return write.hasAddToCart() || write.hasRemoveFromCart() || write.hasPutProduct();
    }

    private static Request page(Party owner, boolean orders) {
        return Groups.request(
                about(owner).setEvents(EventsQuery.newBuilder().setLimit(500).setOrdersOnly(orders)));
    }

    private static Query.Builder about(Party owner) {
        return Query.newBuilder().setOwner(owner);
    }

    private static Key.Builder key(String text, String fingerprint) {
        return Key.newBuilder()
                .setText(Names.text(text))
                .setFingerprint(ByteString.copyFromUtf8(fingerprint))
                .setRequestId(Names.text(text + ".1"));
    }

    private static Party party(String subject) {
        return subject.startsWith("shopper")
                ? Names.shopper(idOf(subject))
                : subject.startsWith("merchant") ? Names.merchant(idOf(subject)) : Names.operator(idOf(subject));
    }

    private static String idOf(String subject) {
        return subject.substring(subject.indexOf(':') + 1);
    }
}
