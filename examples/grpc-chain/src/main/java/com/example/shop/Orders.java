package com.example.shop;

import dev.tallowpay.adapters.grpc.GrpcGuard;
import dev.tallowpay.overload.service.Position;
import io.grpc.Channel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;

/** The edge, which devices call. Arguments: its port, and the address of pricing. */
public final class Orders extends OrdersGrpc.OrdersImplBase {
    private final PricingGrpc.PricingBlockingStub pricing;

    private Orders(Channel pricing) {
        this.pricing = PricingGrpc.newBlockingStub(pricing);
    }

    @Override
    public void place(Basket basket, StreamObserver<Receipt> reply) {
        reply.onNext(pricing.price(basket));
        reply.onCompleted();
    }

    public static void main(String[] args) throws IOException, InterruptedException {
        var pricing = GrpcGuard.channel(ManagedChannelBuilder.forTarget(args[1]).usePlaintext());
        var address = new InetSocketAddress("127.0.0.1", Integer.parseInt(args[0]));
        GrpcGuard.server(NettyServerBuilder.forAddress(address), Position.EDGE)
                .addService(new Orders(pricing.build()))
                .build()
                .start()
                .awaitTermination();
    }
}
