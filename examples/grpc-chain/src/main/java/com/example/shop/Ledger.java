package com.example.shop;

import dev.tallowpay.adapters.grpc.GrpcGuard;
import dev.tallowpay.overload.service.Position;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicLong;

/** The end of the chain. It only numbers its entries. Argument: its port. */
public final class Ledger extends LedgerGrpc.LedgerImplBase {
    private final AtomicLong entries = new AtomicLong();

    @Override
    public void post(Charge charge, StreamObserver<Receipt> reply) {
        reply.onNext(Receipt.newBuilder()
                .setEntry(entries.incrementAndGet())
                .setAmount(charge.getAmount())
                .build());
        reply.onCompleted();
    }

    public static void main(String[] args) throws IOException, InterruptedException {
        var address = new InetSocketAddress("127.0.0.1", Integer.parseInt(args[0]));
        GrpcGuard.server(NettyServerBuilder.forAddress(address), Position.INNER)
                .addService(new Ledger())
                .build()
                .start()
                .awaitTermination();
    }
}
