package dev.tallowpay.adapters.servlet;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.service.Door;
import dev.tallowpay.overload.service.Errand;
import dev.tallowpay.overload.service.Fields;
import dev.tallowpay.overload.service.Meters;
import dev.tallowpay.overload.service.Position;
import dev.tallowpay.overload.service.Request;
import dev.tallowpay.overload.service.Stay;
import dev.tallowpay.overload.service.Trouble;
import dev.tallowpay.overload.service.UnansweredException;
import dev.tallowpay.overload.service.WakefulClock;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;

/**
 * Overload control for the requests that it is mapped to. Map it for the {@code REQUEST} and {@code ASYNC}
 * dispatches, with asynchronous support. In Spring Boot:
 *
 * <pre>
 * &#64;Bean
 * &#64;FilterRegistration(urlPatterns = "/api/*", dispatcherTypes = {REQUEST, ASYNC})
 * GuardFilter guard() {
 *     return new GuardFilter(Position.EDGE);
 * }
 * </pre>
 *
 * <p>Requests that share a filter share its limit and its retry budget. Leave health checks, uploads and event
 * streams outside it, and give paths that should not suffer for each other a filter each.
 */
public final class GuardFilter implements Filter {
    private static final String STAY = GuardFilter.class.getName() + ".stay";

    private final Door door;

    public GuardFilter(Position position) {
        this(position, Meters.NONE, "");
    }

    /** Also exports metrics, tagged with the name. */
    public GuardFilter(Position position, Meters meters, String name) {
        this.door = new Door(position, WakefulClock.SHARED, meters, name);
    }

    @Override
    public void doFilter(ServletRequest request, ServletResponse response, FilterChain chain)
            throws IOException, ServletException {
        var httpRequest = (HttpServletRequest) request;
        var httpResponse = (HttpServletResponse) response;
        if (request.getAttribute(STAY) instanceof Stay.Admitted stay) {
            handle(stay, httpRequest, httpResponse, chain);
        } else if (request.getDispatcherType() == DispatcherType.REQUEST) {
            enter(httpRequest, httpResponse, chain);
        } else {
            chain.doFilter(request, response);
        }
    }

    private void enter(HttpServletRequest request, HttpServletResponse response, FilterChain chain)
            throws IOException, ServletException {
        Request arrival;
        try {
            arrival = Request.of(request::getHeader, Clock.SYSTEM.nanos());
        } catch (IllegalArgumentException malformed) {
            response.sendError(HttpServletResponse.SC_BAD_REQUEST, malformed.getMessage());
            return;
        }
        response.setHeader(Fields.RETRY_SHARE, door.retryShare());
        // A filter cannot see the container's queue. So it reports none, and its callers infer it.
        Stay decision = door.enter(arrival, 0);
        if (decision instanceof Stay.Refused refused) {
            HintingResponse.refuse(response, refused.trouble(), refused.hint());
        } else if (decision instanceof Stay.Admitted stay) {
            request.setAttribute(STAY, stay);
            var hinting = new HintingResponse(response, stay);
            try {
                handle(stay, new CarryingRequest(request, hinting), hinting, chain);
            } finally {
                if (request.isAsyncStarted()) {
                    request.getAsyncContext().addListener(new Completion(stay));
                } else {
                    stay.answered();
                }
            }
        }
    }

    private static void handle(
            Stay.Admitted stay, HttpServletRequest request, HttpServletResponse response, FilterChain chain)
            throws IOException, ServletException {
        Errand.Binding binding = stay.errand().bind();
        try (binding) {
            chain.doFilter(request, response);
        } catch (IOException | ServletException | RuntimeException thrown) {
            Trouble trouble = UnansweredException.troubleBehind(thrown);
            if (trouble == null || response.isCommitted()) {
                throw thrown;
            }
            HintingResponse.refuse(response, trouble, stay.unanswered());
        }
    }

    /** Without arguments, {@code startAsync} would hand out the container's own response, which adds no hint. */
    private static final class CarryingRequest extends HttpServletRequestWrapper {
        private final HintingResponse response;

        CarryingRequest(HttpServletRequest request, HintingResponse response) {
            super(request);
            this.response = response;
        }

        @Override
        public AsyncContext startAsync() {
            return startAsync(this, response);
        }
    }

    /** An asynchronous request holds its place until it completes, not until the filter returns. */
    private record Completion(Stay.Admitted stay) implements AsyncListener {
        @Override
        public void onComplete(AsyncEvent event) {
            stay.answered();
        }

        @Override
        public void onTimeout(AsyncEvent event) {
            stay.abandoned();
        }

        @Override
        public void onError(AsyncEvent event) {
            stay.abandoned();
        }

        @Override
        public void onStartAsync(AsyncEvent event) {
            event.getAsyncContext().addListener(this);
        }
    }
}
