package dev.tallowpay.store.state;

import static dev.tallowpay.store.api.Ops.add;
import static dev.tallowpay.store.api.Ops.append;
import static dev.tallowpay.store.api.Ops.atLeast;
import static dev.tallowpay.store.api.Ops.fewerRows;
import static dev.tallowpay.store.api.Ops.row;
import static dev.tallowpay.store.api.Ops.scan;
import static dev.tallowpay.store.state.Build.count;
import static dev.tallowpay.store.state.Build.delete;
import static dev.tallowpay.store.state.Build.page;
import static dev.tallowpay.store.state.Build.put;
import static dev.tallowpay.store.state.Build.query;
import static dev.tallowpay.store.state.Build.send;
import static dev.tallowpay.store.state.Build.tail;
import static dev.tallowpay.store.state.Build.text;
import static dev.tallowpay.store.state.Build.total;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Condition;
import dev.tallowpay.store.api.Counter;
import dev.tallowpay.store.api.Credit;
import dev.tallowpay.store.api.KeyRef;
import dev.tallowpay.store.api.Mutation;
import dev.tallowpay.store.api.OnceKey;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.Transaction;
import dev.tallowpay.store.api.Transfer;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Valid requests over few enough names that they collide, with the awkward names and numbers among them. */
final class RandomRequests {
    /** Some are prefixes of others. */
    static final List<String> OWNERS = List.of("a", "ak", "ar", "b", "shopper:a", "é", "z".repeat(255));

    /** The last two sort one way in UTF-8 and the other way in Java's strings. */
    private static final List<String> PIECES = List.of("", "a", "b", "\0", "\uFFFD", "\uD83D\uDE00");

    private static final List<Long> NUMBERS = List.of(0L, 1L, -1L, 2L, 5L, -5L, Long.MAX_VALUE, Long.MIN_VALUE);

    private final Random random;

    /** Decides whether rows outgrow heads early, late or never. */
    private final int largestValue;

    RandomRequests(Random random) {
        this.random = random;
        this.largestValue = any(List.of(2, 40, 600));
    }

    StoreRequest write() {
        if (random.nextInt(12) == 0) {
            return StoreRequest.newBuilder().setCloseKey(keyRef()).build();
        }
        if (random.nextInt(3) == 0) {
            return StoreRequest.newBuilder().setTransfer(transfer()).build();
        }
        Transaction.Builder transaction =
                Transaction.newBuilder().setOwner(any(OWNERS)).addAllBranches(upTo(3, this::branch));
        if (random.nextBoolean()) {
            transaction.setOnce(OnceKey.newBuilder()
                    .setKey(key())
                    .setFingerprint(text(any(List.of("x", "x", "y"))))
                    .setRequestId("r" + random.nextInt())
                    .setExpires(random.nextBoolean()));
        }
        return StoreRequest.newBuilder().setTransaction(transaction).build();
    }

    StoreRequest anyRead() {
        return switch (random.nextInt(5)) {
            case 0 -> StoreRequest.newBuilder().setLookUpKey(keyRef()).build();
            case 1 -> tail(random.nextInt(200), random.nextInt(100));
            default -> query(any(OWNERS), upTo(4, this::read).toArray(Read[]::new));
        };
    }

    private Transfer.Builder transfer() {
        String key = random.nextBoolean() ? key() : new UUID(random.nextLong(), random.nextLong()).toString();
        return Transfer.newBuilder()
                .setOnce(OnceKey.newBuilder()
                        .setKey(key)
                        .setFingerprint(text(any(List.of("x", "x", "y"))))
                        .setRequestId(any(List.of("r", key)) + random.nextInt()))
                .setPayee(any(OWNERS))
                .setPayerInitial(any(NUMBERS))
                .setFloor(any(List.of(0L, -5L, -StoreLimits.AMOUNT)))
                .setDeclined(value())
                .setCredit(Credit.newBuilder()
                        .setPayer(any(OWNERS))
                        .setAmount(any(List.of(0L, 1L, 2L, 5L, StoreLimits.AMOUNT)))
                        .setReference(name())
                        .setKind(random.nextInt())
                        .setTimeUnixMs(random.nextLong())
                        .setPayeeInitial(any(NUMBERS)));
    }

    private Branch branch() {
        Branch.Builder branch = Branch.newBuilder()
                .addAllConditions(upTo(2, this::condition))
                .setResult(value())
                .addAllReads(upTo(1, this::read));
        if (random.nextInt(4) == 0) {
            return branch.setAction(any(List.of(Branch.Action.DECLINE, Branch.Action.ABSTAIN)))
                    .build();
        }
        return branch.addAllMutations(upTo(6, this::mutation))
                .addAllSends(upTo(2, () -> send(any(OWNERS), mutation(), mutation())))
                .build();
    }

    private Condition condition() {
        Condition.InRange.Builder range = Condition.InRange.newBuilder().setCounter(counter());
        return switch (random.nextInt(6)) {
            case 0 -> atLeast(counter(), any(NUMBERS));
            case 1 ->
                Condition.newBuilder().setInRange(range.setMax(any(NUMBERS))).build();
            case 2 ->
                Condition.newBuilder().setInRange(range.setMin(-5).setMax(5)).build();
            case 3 -> Condition.newBuilder().setRowExists(name()).build();
            case 4 -> Condition.newBuilder().setRowMissing(name()).build();
            default -> fewerRows(any(PIECES), random.nextInt(8));
        };
    }

    private Mutation mutation() {
        return switch (random.nextInt(4)) {
            case 0 -> put(name(), value(), any(NUMBERS), random.nextBoolean());
            case 1 -> delete(name());
            case 2 -> add(counter(), any(NUMBERS));
            default -> append(number(), value());
        };
    }

    private Read read() {
        return switch (random.nextInt(4)) {
            case 0 -> count(counter());
            case 1 -> Read.newBuilder().setRow(name()).build();
            case 2 -> scan(any(PIECES), random.nextBoolean() ? "" : name(), random.nextInt(12));
            default -> page(number(), random.nextInt(80), random.nextInt(60));
        };
    }

    private Counter counter() {
        Counter counter = random.nextBoolean() ? total(number(), 0) : row(name());
        return counter.toBuilder()
                .setInitial(any(NUMBERS))
                .setInitialCredit(random.nextBoolean() ? name() : "")
                .build();
    }

    private KeyRef.Builder keyRef() {
        return KeyRef.newBuilder().setOwner(any(OWNERS)).setKey(key()).setRequestId("c" + random.nextInt());
    }

    private String key() {
        return name() + random.nextInt(2);
    }

    private String name() {
        return any(PIECES) + any(PIECES);
    }

    private int number() {
        return any(List.of(0, 0, 2, StoreLimits.TOTALS_AND_FEEDS - 1));
    }

    private ByteString value() {
        byte[] value = new byte[random.nextInt(largestValue)];
        random.nextBytes(value);
        return ByteString.copyFrom(value);
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private <T> List<T> upTo(int most, Supplier<T> supplier) {
        return Stream.generate(supplier).limit(random.nextInt(most + 1)).toList();
    }
}
