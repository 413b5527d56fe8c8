package dev.tallowpay.client;

import java.net.http.HttpRequest.BodyPublisher;
import java.nio.ByteBuffer;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Flow;
import java.util.function.BooleanSupplier;

/**
 * A request's body that can call the request off once its connection stands. java.net.http offers no such hook, but it
 * asks for the body's length only then, and before it writes a byte.
 */
final class Departure implements BodyPublisher {
    private final BodyPublisher body;
    private final BooleanSupplier tooLate;
    private boolean decided;
    private boolean calledOff;

    Departure(BodyPublisher body, BooleanSupplier tooLate) {
        this.body = body;
        this.tooLate = tooLate;
    }

    /** Whether the request has had a connection to leave on. */
    synchronized boolean connected() {
        return decided;
    }

    /** If so, nothing was sent. */
    synchronized boolean calledOff() {
        return calledOff;
    }

    @Override
    public synchronized long contentLength() {
        calledOff = decided ? calledOff : tooLate.getAsBoolean();
        decided = true;
        if (calledOff) {
            throw new CancellationException("the connection came too late");
        }
        return body.contentLength();
    }

    @Override
    public void subscribe(Flow.Subscriber<? super ByteBuffer> subscriber) {
        body.subscribe(subscriber);
    }
}
