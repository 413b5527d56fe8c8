package com.example.check;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.MethodDescriptor;
import io.grpc.stub.ClientCalls;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

/** A stock gRPC client with an eager retry policy. It has none of the library: it only obeys pushback. */
final class GrpcDevices implements Devices {
    private static final Map<String, ?> RETRY_POLICY = Map.of(
            "maxAttempts",
            5.0,
            "initialBackoff",
            "0.05s",
            "maxBackoff",
            "1s",
            "backoffMultiplier",
            2.0,
            "retryableStatusCodes",
            List.of("UNAVAILABLE", "RESOURCE_EXHAUSTED"));

    private static final MethodDescriptor<byte[], byte[]> PLACE = MethodDescriptor.newBuilder(new Bytes(), new Bytes())
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName("shop.Orders/Place")
            .build();

    /** A {@code Basket} with a quantity of 2. */
    private static final byte[] BASKET = {0x08, 2};

    private final Channel channel;

    private GrpcDevices(String edge) {
        Map<String, ?> everyMethod = Map.of("name", List.of(Map.of()), "retryPolicy", RETRY_POLICY);
        channel = ManagedChannelBuilder.forTarget(edge)
                .usePlaintext()
                .defaultServiceConfig(Map.of("methodConfig", List.of(everyMethod)))
                .build();
    }

    static Devices start(Chain chain) throws IOException {
        String ledger = chain.add("com.example.shop.Ledger", Tap.Protocol.HTTP_2, "%s");
        String pricing = chain.add("com.example.shop.Pricing", Tap.Protocol.HTTP_2, "%s", ledger);
        return new GrpcDevices(chain.add("com.example.shop.Orders", Tap.Protocol.HTTP_2, "%s", pricing));
    }

    @Override
    public CompletableFuture<Boolean> ask() {
        var answered = new CompletableFuture<Boolean>();
        CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        var receipt = ClientCalls.futureUnaryCall(channel.newCall(PLACE, options), BASKET);
        receipt.addListener(
                () -> {
                    try {
                        answered.complete(receipt.get().length > 0);
                    } catch (ExecutionException | InterruptedException unanswered) {
                        answered.complete(false);
                    }
                },
                Runnable::run);
        return answered;
    }

    private static final class Bytes implements MethodDescriptor.Marshaller<byte[]> {
        @Override
        public InputStream stream(byte[] value) {
            return new ByteArrayInputStream(value);
        }

        @Override
        public byte[] parse(InputStream stream) {
            try {
                return stream.readAllBytes();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
