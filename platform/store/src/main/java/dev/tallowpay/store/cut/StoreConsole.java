package dev.tallowpay.store.cut;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Console;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Trace;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.store.api.AcceptLoss;
import dev.tallowpay.store.api.Move;
import dev.tallowpay.store.api.ShipAgain;
import dev.tallowpay.store.api.Shipment;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.Tail;
import dev.tallowpay.store.api.Transaction;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** A replica's side of {@code backup}, {@code books}, growth and {@code accept-loss}. A command's second word names its cut. */
public final class StoreConsole implements Console {
    private static final byte[] DONE = {};
    private static final Duration SWEEP = Duration.ofSeconds(5);
    private static final Duration REQUEST_LIMIT = Duration.ofSeconds(5);

    private final Node node;
    private final int shard;
    private final SettlementHold hold;
    private final CheckpointSource source;
    private final Pins pins;
    private final Executor threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("cut").daemon().factory());

    /** Checkpoints are made in {@code scratch}, which the replica empties when it starts. */
    public StoreConsole(Node node, Service replica, CheckpointSource source, Path scratch) {
        this.node = node;
        this.source = source;
        shard = node.self().index() / Roster.REPLICAS;
        hold = new SettlementHold(replica, node.loop());
        pins = new Pins(source, scratch, shard, node::roster);
        node.loop().every(SWEEP, () -> {
            if (!pins.isEmpty()) {
                threads.execute(pins::dropAbandoned);
            }
        });
    }

    /** The replica's handler, which a cut can close to other shards' credits. */
    public Service handler() {
        return hold;
    }

    @Override
    public CompletableFuture<byte[]> answer(List<String> words) {
        return switch (words.getFirst()) {
            case "hold" ->
                hold.begin(words.get(1), Duration.ofMillis(Long.parseLong(words.get(2))))
                        .thenApply(_ -> DONE);
            case "release" -> {
                hold.end(words.get(1));
                yield CompletableFuture.completedFuture(DONE);
            }
            case "confirmed-index" ->
                ask(StoreRequest.newBuilder().setTail(Tail.getDefaultInstance()))
                        .thenApply(_ -> Long.toString(source.appliedIndex()).getBytes(UTF_8));
            case "accept-loss" -> ask(StoreRequest.newBuilder().setAcceptLoss(AcceptLoss.getDefaultInstance()));
            case "transact" ->
                ask(StoreRequest.newBuilder()
                        .setTransaction(Trusted.parse(
                                Transaction.parser(), HexFormat.of().parseHex(words.get(1)))));
            case "give" ->
                ask(StoreRequest.newBuilder()
                        .setGive(Trusted.parse(Move.parser(), HexFormat.of().parseHex(words.get(1)))));
            case "ship-again" ->
                ask(StoreRequest.newBuilder()
                        .setShipAgain(
                                Trusted.parse(ShipAgain.parser(), HexFormat.of().parseHex(words.get(1)))));
            case "unload" ->
                ask(StoreRequest.newBuilder()
                        .setShipment(
                                Trusted.parse(Shipment.parser(), HexFormat.of().parseHex(words.get(1)))));
            default -> offTheLoop(() -> onDisk(words.getFirst(), words.get(1), words.subList(2, words.size())));
        };
    }

    private byte[] onDisk(String command, String cut, List<String> rest) throws IOException, InterruptedException {
        return switch (command) {
            case "pin" -> pins.take(cut, Long.parseLong(rest.getFirst())).toByteArray();
            case "compare" -> pins.get(cut).compare(fromHex(rest)).toByteArray();
            case "sum" -> pins.sum(cut, fromHex(rest)).toByteArray();
            case "read" -> pins.get(cut).read(rest.get(0), Long.parseLong(rest.get(1)));
            case "keep" -> {
                pins.get(cut);
                yield DONE;
            }
            case "drop" -> {
                pins.drop(cut);
                yield DONE;
            }
            default -> throw new IOException("no command " + command);
        };
    }

    /** Only a leader with a majority answers, and only once it has applied all that was acknowledged before. */
    private CompletableFuture<byte[]> ask(StoreRequest.Builder request) {
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        var context = CallContext.of(Flow.SETTLEMENT, Deadline.after(REQUEST_LIMIT, node.loop()), new Trace(0, 0));
        hold.call(new Call(context, shard, request.build().toByteArray()), reply -> {
            if (reply instanceof Reply.Answer(byte[] body)) {
                result.complete(body);
            } else {
                result.completeExceptionally(new IOException("the request ended as " + reply));
            }
        });
        return result;
    }

    private CompletableFuture<byte[]> offTheLoop(Callable<byte[]> work) {
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        threads.execute(() -> {
            try {
                result.complete(work.call());
            } catch (Exception e) {
                // Nothing here changes the replica's state, so no failure of it need end the node.
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    private static List<ByteString> fromHex(List<String> words) {
        return words.stream().map(ByteString::fromHex).toList();
    }
}
