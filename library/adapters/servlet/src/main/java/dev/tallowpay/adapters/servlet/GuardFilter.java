package dev.tallowpay.adapters.servlet;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.service.Door;
import dev.tallowpay.overload.service.Errand;
import dev.tallowpay.overload.service.Fields;
import dev.tallowpay.overload.service.Meters;
import dev.tallowpay.overload.service.Position;
import dev.tallowpay.overload.service.Request;
import dev.tallowpay.overload.service.Stay;
import dev.tallowpay.overload.service.WakefulClock;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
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
    private static final String ADMITTED = GuardFilter.class.getName() + ".admitted";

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
        if (request.getAttribute(ADMITTED) instanceof Visit visit) {
            handle(visit, httpRequest, httpResponse, chain);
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
            arrival = door.read(request::getHeader, Clock.SYSTEM.nanos());
        } catch (IllegalArgumentException malformed) {
            response.sendError(HttpServletResponse.SC_BAD_REQUEST, malformed.getMessage());
            return;
        }
        response.setHeader(Fields.RETRY_SHARE, door.retryShare());
        // A filter cannot see the container's queue. So it reports none, and its callers infer it.
        Stay decision = door.enter(arrival, 0);
        if (decision instanceof Stay.Refused refused) {
            HintHeaders.refuse(response, refused.trouble(), refused.hint());
        } else if (decision instanceof Stay.Admitted stay) {
            var visit = new Visit(request, response, stay);
            request.setAttribute(ADMITTED, visit);
            handle(visit, request, response, chain);
        }
    }

    private static void handle(Visit visit, ServletRequest given, ServletResponse givenResponse, FilterChain chain)
            throws IOException, ServletException {
        ServletRequest request = visit.wrappers.wrap(given);
        ServletResponse response = visit.wrappers.wrap(givenResponse, request);
        HintingResponse hinting = HintingResponse.within(response).orElseThrow();
        hinting.mayEndUnseen(false);
        boolean outermost = hinting.beginDispatch(request);
        Errand.Binding binding = visit.stay.errand().bind();
        try (binding) {
            chain.doFilter(request, response);
            if (!request.isAsyncStarted() && request.getDispatcherType() != DispatcherType.INCLUDE) {
                hinting.seal();
            }
        } catch (IOException | ServletException | RuntimeException thrown) {
            // The handler that forwarded or included would go on as if all were well.
            if (!outermost || request.getDispatcherType() == DispatcherType.INCLUDE || !hinting.refuseFor(thrown)) {
                throw thrown;
            }
            if (request.isAsyncStarted()) {
                request.getAsyncContext().complete();
            }
        } finally {
            if (outermost) {
                visit.dispatched(given);
                hinting.endDispatch();
            }
        }
    }
}
