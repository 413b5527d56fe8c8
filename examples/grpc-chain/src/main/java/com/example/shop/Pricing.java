package com.example.shop;

import dev.tallowpay.adapters.grpc.GrpcGuard;
import dev.tallowpay.overload.service.Position;
import io.grpc.Channel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;

/** The middle of the chain, with an asynchronous stub. Arguments: its port, and the address of the ledger. */
public final class Pricing extends PricingGrpc.PricingImplBase {
    private static final long UNIT_PRICE = 1299;

    private final LedgerGrpc.LedgerStub ledger;

    private Pricing(Channel ledger) {
        this.ledger = LedgerGrpc.newStub(ledger);
    }

    @Override
    public void price(Basket basket, StreamObserver<Receipt> reply) {
        ledger.post(
                Charge.newBuilder().setAmount(UNIT_PRICE * basket.getQuantity()).build(), reply);
    }

    public static void main(String[] args) throws IOException, InterruptedException {
        var ledger = GrpcGuard.channel(ManagedChannelBuilder.forTarget(args[1]).usePlaintext());
        var address = new InetSocketAddress("127.0.0.1", Integer.parseInt(args[0]));
        GrpcGuard.server(NettyServerBuilder.forAddress(address), Position.INNER)
                .addService(new Pricing(ledger.build()))
                .build()
                .start()
                .awaitTermination();
    }
}
