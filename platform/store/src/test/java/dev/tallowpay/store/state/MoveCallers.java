package dev.tallowpay.store.state;

import static dev.tallowpay.store.api.Ops.scan;
import static dev.tallowpay.store.state.Build.applying;
import static dev.tallowpay.store.state.Build.count;
import static dev.tallowpay.store.state.Build.lookUpKey;
import static dev.tallowpay.store.state.Build.once;
import static dev.tallowpay.store.state.Build.page;
import static dev.tallowpay.store.state.Build.put;
import static dev.tallowpay.store.state.Build.query;
import static dev.tallowpay.store.state.Build.send;
import static dev.tallowpay.store.state.Build.total;
import static dev.tallowpay.store.state.Build.transaction;
import static dev.tallowpay.store.state.Build.transfer;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Counter;
import dev.tallowpay.store.api.Mutation;
import dev.tallowpay.store.api.Shelves;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.StoreResponse;
import dev.tallowpay.store.api.Transfer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The callers of a {@link MoveSimulation}, and what they must be told: what the {@link Model} of one shard that never moves
 * says. Only payees hear of things late, so they are compared once all has settled.
 */
final class MoveCallers {
    private static final List<String> GENERAL = names("owner:", 10);
    private static final List<String> PAYERS = names("payer:", 6);
    private static final List<String> PAYEES = names("payee:", 6);
    private static final List<String> MERCHANTS = names("merchant:", 4);
    static final List<String> ALL =
            Stream.of(GENERAL, PAYERS, PAYEES, MERCHANTS).flatMap(List::stream).toList();

    record Write(String owner, StoreRequest request) {}

    private final Random random;
    private final RandomRequests requests;
    private final Model model = new Model();
    private final Map<String, List<ByteString>> seenByPayee = new HashMap<>();
    private final List<Write> keyed = new ArrayList<>();

    MoveCallers(Random random) {
        this.random = random;
        requests = new RandomRequests(random);
    }

    static boolean movesMoney(String owner) {
        return owner.startsWith("pay");
    }

    Write write() {
        int kind = random.nextInt(10);
        if (kind == 0 && !keyed.isEmpty()) {
            return any(keyed);
        } else if (kind == 1) {
            String merchant = any(MERCHANTS);
            Mutation price = put(product(merchant, random.nextInt(3)), ByteString.EMPTY, random.nextInt(), true);
            return new Write(merchant, transaction(merchant, applying().addSends(send(Shelves.OWNER, price))));
        } else if (kind < 6) {
            String payer = any(PAYERS);
            StoreRequest.Builder payment =
                    transfer(payer, once("k" + keyed.size()), any(PAYEES), random.nextInt(1, 100)).toBuilder();
            payment.getTransferBuilder().setEpoch(random.nextLong() | 1);
            keyed.add(new Write(payer, payment.build()));
            return keyed.getLast();
        }
        String owner = any(GENERAL);
        return new Write(owner, confinedTo(owner, requests.write()));
    }

    void check(Write write, StoreResponse answer) {
        if (!answer.hasNotHere()) {
            StoreResponse.Builder comparable = answer.toBuilder();
            // The model has one shard, so it sends nothing.
            if (!answer.getDecision().getSentReference().isEmpty()) {
                assertThat(answer.getDecision().getReplayed()).as("%s", write).isTrue();
                comparable.getDecisionBuilder().clearSentReference();
            }
            assertThat(comparable.build()).as("%s", write).isEqualTo(model.answer(write.request()));
        }
    }

    /** Asks every group about an owner. At most one may answer, and rightly. */
    Optional<SimulatedGroup> holderOf(String owner, List<SimulatedGroup> groups) {
        List<SimulatedGroup> holders =
                groups.stream().filter(group -> check(owner, group)).toList();
        assertThat(holders).as("the groups that answer for %s", owner).hasSizeLessThan(2);
        return holders.stream().findAny();
    }

    /** Reads all that an owner has, if it is open on the group. Returns whether it is. */
    private boolean check(String owner, SimulatedGroup group) {
        StoreRequest everything =
                query(owner, count(total(0, 0)), page(0, 0, 1000), page(2, 0, 1000), scan("", "", 1000));
        StoreResponse answer = group.ask(everything);
        if (answer.hasNotHere()) {
            return false;
        }
        if (PAYEES.contains(owner)) {
            List<ByteString> events = answer.getFindings().getFound(1).getEntriesList();
            List<ByteString> seen = seenByPayee.getOrDefault(owner, List.of());
            assertThat(events.stream().limit(seen.size()).toList())
                    .as("the events that %s saw", owner)
                    .isEqualTo(seen);
            seenByPayee.put(owner, events);
            return true;
        }
        compare(everything, group);
        compare(confinedTo(owner, requests.anyRead()), group);
        if (MERCHANTS.contains(owner)) {
            compare(query(Shelves.OWNER, scan(product(owner, 0).replaceAll(".$", ""), "", 10)), group);
        }
        return true;
    }

    /** Each credit has arrived once, and each key is as it was. */
    void checkSettled(Function<String, SimulatedGroup> holder) {
        for (String payee : PAYEES) {
            compare(query(payee, count(total(0, 0))), holder.apply(payee));
            StoreRequest events = query(payee, page(0, 0, 1000));
            assertThat(holder.apply(payee).ask(events).getFindings().getFound(0).getEntriesList())
                    .containsExactlyInAnyOrderElementsOf(
                            model.answer(events).getFindings().getFound(0).getEntriesList());
        }
        for (Write write : keyed) {
            Transfer transfer = write.request().getTransfer();
            compare(lookUpKey(write.owner(), transfer.getOnce().getKey()), holder.apply(write.owner()));
            Counter refundable = Counter.newBuilder()
                    .setRow("none")
                    .setInitialCredit(transfer.getOnce().getKey())
                    .build();
            compare(query(transfer.getPayee(), count(refundable)), holder.apply(transfer.getPayee()));
        }
    }

    private void compare(StoreRequest read, SimulatedGroup group) {
        if (!read.hasTail()) {
            StoreResponse answer = group.ask(read);
            StoreResponse expected = model.answer(read);
            assertThat(answer.getDecision()).as("%s", read).isEqualTo(expected.getDecision());
            assertThat(answer.getFindings().getFoundList())
                    .as("%s", read)
                    .isEqualTo(expected.getFindings().getFoundList());
        }
    }

    private static StoreRequest confinedTo(String owner, StoreRequest request) {
        StoreRequest.Builder confined = request.toBuilder();
        switch (request.getKindCase()) {
            case TRANSACTION ->
                confined.getTransactionBuilder()
                        .setOwner(owner)
                        .getBranchesBuilderList()
                        .forEach(branch -> branch.getSendsBuilderList().forEach(send -> send.setOwner(owner)));
            case TRANSFER ->
                confined.getTransferBuilder().setPayee(owner).getCreditBuilder().setPayer(owner);
            case CLOSE_KEY -> confined.getCloseKeyBuilder().setOwner(owner);
            case LOOK_UP_KEY -> confined.getLookUpKeyBuilder().setOwner(owner);
            case QUERY -> confined.getQueryBuilder().setOwner(owner);
            default -> {}
        }
        return confined.build();
    }

    private static String product(String merchant, int sku) {
        return merchant.substring(merchant.indexOf(':') + 1) + '\0' + sku;
    }

    private static List<String> names(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
