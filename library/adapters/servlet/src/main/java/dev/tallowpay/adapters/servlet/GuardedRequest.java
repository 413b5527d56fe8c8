package dev.tallowpay.adapters.servlet;

import dev.tallowpay.overload.service.Stay;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletRequestWrapper;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpServletResponse;
import org.jspecify.annotations.Nullable;

/** An admitted request. If it goes asynchronous, it holds its place until it completes, not until the filter returns. */
final class GuardedRequest extends HttpServletRequestWrapper implements AsyncListener {
    final HintingResponse response;
    private volatile boolean listening;
    private volatile boolean abandoned;
    private @Nullable GuardedAsyncContext guarded;

    GuardedRequest(HttpServletRequest request, HttpServletResponse response, Stay.Admitted stay) {
        super(request);
        this.response = new HintingResponse(this, response, stay);
    }

    /** The first dispatch has returned or thrown. */
    void dispatched() {
        if (!listening && isAsyncStarted()) {
            listen(super.getAsyncContext()); // Started on a request that was unwrapped.
        } else if (!listening) {
            response.stay.answered();
        }
    }

    /** Without arguments, the container would hand out its own response, which adds no hint. */
    @Override
    public AsyncContext startAsync() {
        return startAsync(getDispatcherType() == DispatcherType.FORWARD ? beforeForward() : this, response);
    }

    /** Without arguments, {@code dispatch} goes to the path that was asked for. A forward has put its own in this one. */
    private HttpServletRequest beforeForward() {
        ServletRequest original = this;
        while (original instanceof ServletRequestWrapper wrapper) {
            original = wrapper.getRequest();
        }
        return new HttpServletRequestWrapper((HttpServletRequest) original) {
            @Override
            public AsyncContext startAsync() {
                return startAsync(this, response);
            }

            @Override
            public AsyncContext startAsync(ServletRequest request, ServletResponse given) {
                return GuardedRequest.this.startAsync(request, given);
            }

            @Override
            public AsyncContext getAsyncContext() {
                return GuardedRequest.this.getAsyncContext();
            }
        };
    }

    @Override
    public AsyncContext startAsync(ServletRequest request, ServletResponse given) {
        AsyncContext context = super.startAsync(request, given);
        if (!listening) {
            listen(context);
        }
        return guard(context);
    }

    @Override
    public AsyncContext getAsyncContext() {
        return guard(super.getAsyncContext());
    }

    /** The same object each time, since applications know a request by it. */
    private synchronized AsyncContext guard(AsyncContext context) {
        if (guarded == null || !guarded.context().equals(context)) {
            guarded = new GuardedAsyncContext(context, response);
        }
        return guarded;
    }

    private void listen(AsyncContext context) {
        listening = true;
        context.addListener(this);
    }

    @Override
    public void onStartAsync(AsyncEvent event) {
        listen(event.getAsyncContext());
    }

    @Override
    public void onComplete(AsyncEvent event) {
        response.seal();
        if (!abandoned) {
            response.stay.answered();
        }
    }

    @Override
    public void onTimeout(AsyncEvent event) {
        abandon();
    }

    @Override
    public void onError(AsyncEvent event) {
        abandon();
    }

    private void abandon() {
        abandoned = true;
        response.stay.abandoned();
        response.mayEndUnseen(true); // A listener may hold the container's own context.
    }
}
