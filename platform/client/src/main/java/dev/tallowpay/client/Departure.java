package dev.tallowpay.client;

import java.net.http.HttpRequest.BodyPublisher;
import java.nio.ByteBuffer;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Flow;
import java.util.function.BooleanSupplier;

/**
 * A request's body that knows whether the request has left, and can call it off until then. java.net.http offers no such
 * hook, but it asks for the body's length once for each copy that it sends, when the connection stands and before it
 * writes a byte. Its exceptions are no guide: it also reports failures to connect, or to shake hands, of requests that left.
 */
final class Departure implements BodyPublisher {
    private final BodyPublisher body;
    private final BooleanSupplier tooLate;
    private int copies;
    private boolean late;
    private boolean calledOff;

    Departure(BodyPublisher body, BooleanSupplier tooLate) {
        this.body = body;
        this.tooLate = tooLate;
    }

    /** Whether the request has had a connection to leave on. */
    synchronized boolean connected() {
        return late || copies > 0;
    }

    /** Whether it was called off because its connection came too late. */
    synchronized boolean late() {
        return late;
    }

    /** Whether the JDK sent it again by itself, so that the answer speaks only for the last copy. */
    synchronized boolean repeated() {
        return copies > 1;
    }

    /** Lets nothing leave from now on, and tells whether that was in time, so that no byte ever did. */
    synchronized boolean callOff() {
        calledOff = true;
        return copies == 0;
    }

    @Override
    public synchronized long contentLength() {
        late |= copies == 0 && !calledOff && tooLate.getAsBoolean();
        if (late || calledOff) {
            throw new CancellationException("the connection came too late");
        }
        copies++;
        return body.contentLength();
    }

    @Override
    public void subscribe(Flow.Subscriber<? super ByteBuffer> subscriber) {
        body.subscribe(subscriber);
    }
}
