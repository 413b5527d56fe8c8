package dev.tallowpay.store.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Change;
import dev.tallowpay.store.api.Changes;
import dev.tallowpay.store.api.Condition;
import dev.tallowpay.store.api.Counter;
import dev.tallowpay.store.api.Credit;
import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.Findings;
import dev.tallowpay.store.api.Found;
import dev.tallowpay.store.api.Holding;
import dev.tallowpay.store.api.KeyRef;
import dev.tallowpay.store.api.Mutation;
import dev.tallowpay.store.api.OnceKey;
import dev.tallowpay.store.api.Ops;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.Row;
import dev.tallowpay.store.api.Send;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.StoreResponse;
import dev.tallowpay.store.api.Transaction;
import dev.tallowpay.store.api.Transfers;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What store.proto says of a store with one shard, written as plainly as possible, to compare the real one with. */
final class Model {
    private record Settled(ByteString fingerprint, Decision decision, long forgetAtMillis) {}

    private static final class Data {
        final Map<Integer, Long> totals = new HashMap<>();
        final Map<Integer, List<ByteString>> feeds = new HashMap<>();
        final NavigableMap<String, Row> rows = new TreeMap<>(Model::compareUtf8);
        final Map<String, Long> credits = new HashMap<>();
        final Map<String, Settled> keys = new HashMap<>();

        List<ByteString> feed(int number) {
            return feeds.computeIfAbsent(number, absent -> new ArrayList<>());
        }
    }

    private final Map<String, Data> owners = new HashMap<>();
    private final List<Change> changes = new ArrayList<>();
    private long nowMillis;

    void beginEntry(long logTimeMillis) {
        nowMillis = logTimeMillis;
        owners.values().forEach(data -> data.keys.values().removeIf(key -> key.forgetAtMillis() <= nowMillis));
    }

    StoreResponse answer(StoreRequest request) {
        StoreResponse.Builder response = StoreResponse.newBuilder();
        switch (request.getKindCase()) {
            case TRANSACTION -> response.setDecision(decide(request.getTransaction()));
            case TRANSFER -> response.setDecision(decide(Transfers.asTransaction(request.getTransfer())));
            case CLOSE_KEY -> response.setDecision(close(request.getCloseKey()));
            case LOOK_UP_KEY -> response.setDecision(lookUp(request.getLookUpKey()));
            case QUERY ->
                response.setFindings(Findings.newBuilder()
                        .addAllFound(find(
                                data(request.getQuery().getOwner()),
                                request.getQuery().getReadsList()))
                        .setChangesPosition(changes.size()));
            case TAIL ->
                response.setChanges(changesAfter(
                                (int) request.getTail().getAfter(),
                                request.getTail().getLimit())
                        .setHolding(Holding.newBuilder().setPlacement(new Placement(1).toBytes())));
            default -> throw new IllegalArgumentException(request.toString());
        }
        return response.build();
    }

    private Decision decide(Transaction transaction) {
        Data data = data(transaction.getOwner());
        OnceKey once = transaction.getOnce();
        Settled settled = transaction.hasOnce() ? data.keys.get(once.getKey()) : null;
        if (settled != null) {
            return settled.decision().getState() == Decision.State.CLOSED
                            || settled.fingerprint().equals(once.getFingerprint())
                    ? settled.decision().toBuilder().setReplayed(true).build()
                    : Decision.newBuilder().setState(Decision.State.MISMATCH).build();
        }
        for (Branch branch : transaction.getBranchesList()) {
            if (!branch.getConditionsList().stream().allMatch(condition -> holds(data, condition))) {
                continue;
            }
            branch.getMutationsList().forEach(mutation -> mutate(transaction.getOwner(), mutation));
            branch.getSendsList().forEach(this::make);
            Decision.Builder decision =
                    Decision.newBuilder().setResult(branch.getResult()).addAllFound(find(data, branch.getReadsList()));
            if (branch.getAction() != Branch.Action.ABSTAIN) {
                boolean applied = branch.getAction() == Branch.Action.APPLY;
                decision.setState(applied ? Decision.State.APPLIED : Decision.State.DECLINED)
                        .setRequestId(once.getRequestId());
                long dayLater = (nowMillis + 86_400_000 + 999) / 1000 * 1000;
                if (transaction.hasOnce()) {
                    data.keys.put(
                            once.getKey(),
                            new Settled(
                                    once.getFingerprint(),
                                    decision.build(),
                                    applied && once.getExpires() ? dayLater : Long.MAX_VALUE));
                }
            }
            return decision.build();
        }
        return Decision.getDefaultInstance();
    }

    private Decision lookUp(KeyRef key) {
        Settled settled = data(key.getOwner()).keys.get(key.getKey());
        return settled == null
                ? Decision.getDefaultInstance()
                : settled.decision().toBuilder().setReplayed(true).clearFound().build();
    }

    private Decision close(KeyRef key) {
        Decision closed = Decision.newBuilder()
                .setState(Decision.State.CLOSED)
                .setRequestId(key.getRequestId())
                .build();
        Settled earlier = data(key.getOwner())
                .keys
                .putIfAbsent(key.getKey(), new Settled(ByteString.EMPTY, closed, Long.MAX_VALUE));
        return earlier == null ? closed : lookUp(key);
    }

    private static boolean holds(Data data, Condition condition) {
        Condition.InRange range = condition.getInRange();
        return switch (condition.getKindCase()) {
            case IN_RANGE ->
                !(range.hasMin() && valueOf(data, range.getCounter()) < range.getMin())
                        && !(range.hasMax() && valueOf(data, range.getCounter()) > range.getMax());
            case ROW_EXISTS -> data.rows.containsKey(condition.getRowExists());
            case ROW_MISSING -> !data.rows.containsKey(condition.getRowMissing());
            default ->
                rowsUnder(data, condition.getFewerRows().getPrefix(), "").size()
                        < condition.getFewerRows().getThan();
        };
    }

    private void make(Send send) {
        if (send.hasCredit()) {
            Credit credit = send.getCredit();
            Counter balance = Transfers.balance(credit.getPayeeInitial());
            long before = valueOf(data(send.getOwner()), balance);
            if (Transfers.whole(before, 0)
                            .add(BigInteger.valueOf(credit.getAmount()))
                            .bitLength()
                    >= Long.SIZE) {
                carry(data(send.getOwner()), before, 1);
            }
            mutate(send.getOwner(), Ops.add(balance, credit.getAmount()));
            mutate(send.getOwner(), Ops.append(0, Transfers.payeesPosting(credit)));
            if (!credit.getReference().isEmpty()) {
                data(send.getOwner()).credits.put(credit.getReference(), credit.getAmount());
            }
        }
        send.getMutationsList().forEach(mutation -> mutate(send.getOwner(), mutation));
    }

    private void carry(Data data, long balance, long carries) {
        data.totals.put(Transfers.ACCOUNT, balance - carries * Transfers.CARRY);
        data.totals.put(Transfers.CARRIED, valueOf(data, Transfers.carried()) + carries);
    }

    private void mutate(String owner, Mutation mutation) {
        Data data = data(owner);
        switch (mutation.getKindCase()) {
            case PUT -> {
                Mutation.Put put = mutation.getPut();
                Row row = Row.newBuilder()
                        .setName(put.getRow())
                        .setValue(put.getValue())
                        .setNumber(put.getNumber())
                        .build();
                data.rows.put(put.getRow(), row);
                if (put.getPublish()) {
                    changes.add(Change.newBuilder().setOwner(owner).setRow(row).build());
                }
            }
            case DELETE -> data.rows.remove(mutation.getDelete());
            case APPEND ->
                data.feed(mutation.getAppend().getFeed())
                        .add(mutation.getAppend().getValue());
            default -> {
                Counter counter = mutation.getAdd().getCounter();
                long before = valueOf(data, counter);
                long sum = BigInteger.valueOf(before)
                        .add(BigInteger.valueOf(mutation.getAdd().getDelta()))
                        .min(BigInteger.valueOf(Long.MAX_VALUE))
                        .max(BigInteger.valueOf(Long.MIN_VALUE))
                        .longValueExact();
                if (counter.hasTotal()) {
                    data.totals.put(counter.getTotal(), sum);
                    if (counter.getTotal() == Transfers.ACCOUNT
                            && before >= Transfers.LEAST_WITH_CARRY
                            && sum < Transfers.LEAST_WITH_CARRY
                            && valueOf(data, Transfers.carried()) > 0) {
                        carry(data, sum, -1);
                    }
                } else {
                    Row old = data.rows.getOrDefault(counter.getRow(), Row.getDefaultInstance());
                    data.rows.put(
                            counter.getRow(),
                            old.toBuilder()
                                    .setName(counter.getRow())
                                    .setNumber(sum)
                                    .build());
                }
            }
        }
    }

    private static List<Found> find(Data data, List<Read> reads) {
        return reads.stream().map(read -> find(data, read).build()).toList();
    }

    private static Found.Builder find(Data data, Read read) {
        Found.Builder found = Found.newBuilder();
        return switch (read.getKindCase()) {
            case COUNTER -> found.setNumber(valueOf(data, read.getCounter()));
            case ROW ->
                found.addAllRows(Stream.ofNullable(data.rows.get(read.getRow())).toList());
            case SCAN -> {
                List<Row> rows = rowsUnder(
                        data, read.getScan().getPrefix(), read.getScan().getAfter());
                int limit = read.getScan().getLimit();
                yield found.addAllRows(rows.stream().limit(limit).toList()).setMore(rows.size() > limit);
            }
            default -> {
                Read.Page page = read.getPage();
                List<ByteString> feed = data.feed(page.getFeed());
                yield found.addAllEntries(feed.stream()
                                .skip(page.getAfter())
                                .limit(page.getLimit())
                                .toList())
                        .setNumber(feed.size())
                        .setMore(page.getAfter() + page.getLimit() < feed.size());
            }
        };
    }

    private Changes.Builder changesAfter(int after, int limit) {
        if (after > changes.size()) {
            return Changes.newBuilder().setPosition(changes.size()).setReset(true);
        }
        int end = Math.min(changes.size(), after + limit);
        return Changes.newBuilder()
                .addAllChanges(changes.subList(after, end))
                .setPosition(end)
                .setMore(end < changes.size());
    }

    private static long valueOf(Data data, Counter counter) {
        long initial = data.credits.getOrDefault(counter.getInitialCredit(), counter.getInitial());
        if (counter.hasTotal()) {
            return data.totals.getOrDefault(counter.getTotal(), initial);
        }
        Row row = data.rows.get(counter.getRow());
        return row == null ? initial : row.getNumber();
    }

    private static List<Row> rowsUnder(Data data, String prefix, String after) {
        return data.rows.values().stream()
                .filter(row ->
                        row.getName().startsWith(prefix) && (after.isEmpty() || compareUtf8(row.getName(), after) > 0))
                .toList();
    }

    private static int compareUtf8(String left, String right) {
        return Arrays.compareUnsigned(left.getBytes(UTF_8), right.getBytes(UTF_8));
    }

    private Data data(String owner) {
        return owners.computeIfAbsent(owner, absent -> new Data());
    }
}
