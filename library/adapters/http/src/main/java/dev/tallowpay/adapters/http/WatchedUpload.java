package dev.tallowpay.adapters.http;

import java.net.http.HttpRequest.BodyPublisher;
import java.nio.ByteBuffer;
import java.util.concurrent.Flow;

/** A request's body that reports its own failure, such as an unreadable file, before the call fails for it. */
record WatchedUpload(BodyPublisher body, Runnable onFailure) implements BodyPublisher {
    @Override
    public long contentLength() {
        return body.contentLength();
    }

    @Override
    public void subscribe(Flow.Subscriber<? super ByteBuffer> sender) {
        try {
            body.subscribe(new Relay(sender, onFailure));
        } catch (RuntimeException unopened) {
            onFailure.run();
            throw unopened;
        }
    }

    private record Relay(Flow.Subscriber<? super ByteBuffer> sender, Runnable onFailure)
            implements Flow.Subscriber<ByteBuffer> {
        @Override
        public void onSubscribe(Flow.Subscription subscription) {
            sender.onSubscribe(subscription);
        }

        @Override
        public void onNext(ByteBuffer bytes) {
            sender.onNext(bytes);
        }

        @Override
        public void onError(Throwable failure) {
            onFailure.run();
            sender.onError(failure);
        }

        @Override
        public void onComplete() {
            sender.onComplete();
        }
    }
}
