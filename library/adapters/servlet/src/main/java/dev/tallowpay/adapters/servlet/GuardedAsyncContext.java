package dev.tallowpay.adapters.servlet;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.ServletContext;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import java.io.IOException;

/** Runs tasks on the request's errand, and seals the response before a container may send it. */
record GuardedAsyncContext(AsyncContext context, HintingResponse response) implements AsyncContext {
    @Override
    public void complete() {
        response.seal();
        context.complete();
    }

    @Override
    public void start(Runnable task) {
        context.start(() -> {
            try {
                response.stay.errand().run(task);
            } catch (RuntimeException thrown) {
                if (!response.refuseFor(thrown)) {
                    throw thrown;
                }
                context.complete();
            }
        });
    }

    @Override
    public ServletRequest getRequest() {
        return context.getRequest();
    }

    @Override
    public ServletResponse getResponse() {
        return context.getResponse();
    }

    @Override
    public boolean hasOriginalRequestAndResponse() {
        return context.hasOriginalRequestAndResponse();
    }

    @Override
    public void dispatch() {
        context.dispatch();
    }

    @Override
    public void dispatch(String path) {
        context.dispatch(path);
    }

    @Override
    public void dispatch(ServletContext servlets, String path) {
        context.dispatch(servlets, path);
    }

    @Override
    public void addListener(AsyncListener listener) {
        context.addListener(new Relay(listener, this));
    }

    @Override
    public void addListener(AsyncListener listener, ServletRequest request, ServletResponse given) {
        context.addListener(new Relay(listener, this), request, given);
    }

    @Override
    public <T extends AsyncListener> T createListener(Class<T> type) throws ServletException {
        return context.createListener(type);
    }

    @Override
    public void setTimeout(long millis) {
        context.setTimeout(millis);
    }

    @Override
    public long getTimeout() {
        return context.getTimeout();
    }

    /** Gives a listener the context that it was added to. */
    private record Relay(AsyncListener listener, GuardedAsyncContext guarded) implements AsyncListener {
        @Override
        public void onComplete(AsyncEvent event) throws IOException {
            listener.onComplete(relayed(event));
        }

        @Override
        public void onTimeout(AsyncEvent event) throws IOException {
            listener.onTimeout(relayed(event));
        }

        @Override
        public void onError(AsyncEvent event) throws IOException {
            listener.onError(relayed(event));
        }

        @Override
        public void onStartAsync(AsyncEvent event) throws IOException {
            listener.onStartAsync(relayed(event));
        }

        /** A container may begin a new cycle with a new context. */
        private AsyncEvent relayed(AsyncEvent event) {
            return guarded.context.equals(event.getAsyncContext())
                    ? new AsyncEvent(
                            guarded, event.getSuppliedRequest(), event.getSuppliedResponse(), event.getThrowable())
                    : event;
        }
    }
}
