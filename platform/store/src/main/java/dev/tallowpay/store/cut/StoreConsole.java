package dev.tallowpay.store.cut;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Console;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Trace;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.store.api.AcceptLoss;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Move;
import dev.tallowpay.store.api.v4.MoveStep;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Reconcile;
import dev.tallowpay.store.api.v4.Recount;
import dev.tallowpay.store.api.v4.Reopen;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Seal;
import dev.tallowpay.store.api.v4.ShipAgain;
import dev.tallowpay.store.api.v4.Shipment;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.backup.KeptLog;
import dev.tallowpay.store.history.SectionSource;
import dev.tallowpay.store.requests.TickRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** A replica's side of {@code backup}, {@code books}, growth and {@code accept-loss}. A command's second word names its cut. */
public final class StoreConsole implements Console {
    private static final byte[] DONE = {};
    private static final Duration SWEEP = Duration.ofSeconds(5);
    private static final Duration REQUEST_LIMIT = Duration.ofSeconds(5);

    private final Node node;
    private final int shard;
    private final Service replica;
    private final Pins pins;
    private final Supplier<KeptLog> log;
    private final Executor threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("cut").daemon().factory());

    /** Checkpoints are made in {@code scratch}, which the replica empties when it starts. */
    public StoreConsole(
            Node node,
            int shard,
            Service replica,
            CheckpointSource source,
            SectionSource archive,
            Path scratch,
            Supplier<KeptLog> log) {
        this.log = log;
        this.node = node;
        this.replica = replica;
        this.shard = shard;
        pins = new Pins(source, archive, scratch, shard, node::roster);
        node.loop().every(SWEEP, () -> {
            if (!pins.isEmpty()) {
                threads.execute(pins::dropAbandoned);
            }
        });
    }

    @Override
    public CompletableFuture<byte[]> answer(List<String> words) {
        return switch (words.getFirst()) {
            case "tick" -> ask(TickRequest.noEarlierThan(Long.parseLong(words.get(1))));
            case "accept-loss" -> ask(Command.newBuilder().setAcceptLoss(AcceptLoss.getDefaultInstance()));
            case "end-wait" ->
                ask(Command.newBuilder().setAcceptLoss(AcceptLoss.newBuilder().setNoneKnown(true)));
            case "fence-all" -> ask(Command.newBuilder().setFenceAll(Long.parseLong(words.get(1))));
            case "recount" -> ask(Command.newBuilder().setRecount(parse(Recount.parser(), words)));
            case "reconcile" -> ask(Command.newBuilder().setReconcile(parse(Reconcile.parser(), words)));
            case "seal" -> ask(Command.newBuilder().setSeal(Seal.getDefaultInstance()));
            case "write" -> ask(Command.newBuilder().setWrite(parse(Write.parser(), words)));
            case "query" -> ask(parse(Query.parser(), words).toBuilder());
            case "queries" -> askEach(words.subList(1, words.size()));
            case "accounts-for" -> accountsFor(log.get(), words.subList(1, words.size()));
            case "give" ->
                ask(Command.newBuilder().setMove(MoveStep.newBuilder().setGive(parse(Move.parser(), words))));
            case "reopen" ->
                ask(Command.newBuilder().setMove(MoveStep.newBuilder().setReopen(parse(Reopen.parser(), words))));
            case "ship-again" -> ask(Query.newBuilder().setShipAgain(parse(ShipAgain.parser(), words)));
            case "unload" ->
                ask(Command.newBuilder().setMove(MoveStep.newBuilder().setTake(parse(Shipment.parser(), words))));
            default -> offTheLoop(() -> onDisk(words.getFirst(), words.get(1), words.subList(2, words.size())));
        };
    }

    /** Their answers, each with its length. One that was refused has an empty answer. */
    private CompletableFuture<byte[]> askEach(List<String> queries) {
        List<CompletableFuture<byte[]>> answers = queries.stream()
                .map(query -> answer(List.of("query", query)).exceptionally(_ -> new byte[0]))
                .toList();
        return offTheLoop(() -> {
            var all = new ByteArrayOutputStream();
            for (CompletableFuture<byte[]> answer : answers) {
                Answer.parseFrom(answer.get()).writeDelimitedTo(all);
            }
            return all.toByteArray();
        });
    }

    private CompletableFuture<byte[]> accountsFor(KeptLog own, List<String> entries) {
        return offTheLoop(
                () -> own.accountsFor(entries.stream().map(KeptLog.Item::parse).toList())
                        .toByteArray());
    }

    private byte[] onDisk(String command, String cut, List<String> rest) throws IOException, InterruptedException {
        return switch (command) {
            case "schedule" -> {
                pins.schedule(cut, Long.parseLong(rest.getFirst()));
                yield DONE;
            }
            case "pin" -> pins.take(cut, Integer.parseInt(rest.getFirst())).toByteArray();
            case "compare" -> pins.get(cut).compare(fromHex(rest)).toByteArray();
            case "sum" -> pins.await(cut, pin -> pin.sum(fromHex(rest)));
            case "in-doubt" -> pins.get(cut).inDoubt().toByteArray();
            case "count" ->
                pins.await(
                        cut,
                        pin -> pin.count(
                                Recount.parseFrom(ByteString.fromHex(rest.getFirst())),
                                fromHex(rest.subList(1, rest.size()))));
            case "list-orders" ->
                pins.await(
                        cut,
                        pin -> pin.listOrders(
                                BitSet.valueOf(HexFormat.of().parseHex(rest.getFirst())),
                                fromHex(rest.subList(1, rest.size()))));
            case "read" -> pins.get(cut).files().read(rest.get(0), Long.parseLong(rest.get(1)));
            case "keep" -> {
                pins.renew(cut);
                yield DONE;
            }
            case "drop" -> {
                pins.drop(cut);
                yield DONE;
            }
            default -> throw new IOException("no command " + command);
        };
    }

    private static <M> M parse(Parser<M> parser, List<String> words) {
        return Trusted.parse(parser, HexFormat.of().parseHex(words.get(1)));
    }

    public CompletableFuture<byte[]> ask(Command.Builder command) {
        return ask(Request.newBuilder().setCommand(command));
    }

    private CompletableFuture<byte[]> ask(Query.Builder query) {
        return ask(Request.newBuilder().setQuery(query));
    }

    /** Only a leader with a majority answers, and only once it has applied all that was acknowledged before. */
    private CompletableFuture<byte[]> ask(Request.Builder request) {
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        var context = CallContext.of(Flow.SETTLEMENT, Deadline.after(REQUEST_LIMIT, node.loop()), new Trace(0, 0));
        replica.call(new Call(context, shard, request.build().toByteArray()), reply -> {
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
