package dev.tallowpay.adapters.servlet.jersey;

import dev.tallowpay.overload.service.Errand;
import org.glassfish.jersey.server.monitoring.ApplicationEvent;
import org.glassfish.jersey.server.monitoring.ApplicationEventListener;
import org.glassfish.jersey.server.monitoring.RequestEvent;
import org.glassfish.jersey.server.monitoring.RequestEventListener;
import org.jspecify.annotations.Nullable;

/** Carries an errand from the container's thread to the one on which Jersey runs the resource method. */
final class ErrandListener implements ApplicationEventListener {
    @Override
    public void onEvent(ApplicationEvent event) {}

    @Override
    public @Nullable RequestEventListener onRequest(RequestEvent start) {
        Errand errand = Errand.current();
        return errand == null ? null : new OfRequest(errand);
    }

    private static final class OfRequest implements RequestEventListener {
        private final Errand errand;
        private volatile @Nullable Carried carried;

        OfRequest(Errand errand) {
            this.errand = errand;
        }

        @Override
        public void onEvent(RequestEvent event) {
            switch (event.getType()) {
                case RESOURCE_METHOD_START -> {
                    if (!errand.equals(Errand.current())) {
                        carried = new Carried(Thread.currentThread(), errand.bind());
                    }
                }
                // What a method does after it has answered outlives the request.
                case FINISHED -> release();
                case RESOURCE_METHOD_FINISHED -> {
                    release();
                    // The thread may be on another errand by the time that it answers this request.
                    carried = null;
                }
                default -> {}
            }
        }

        /** At both events: if the method answered within a binding of its own, that has put this one back. */
        private void release() {
            Carried bound = carried;
            if (bound != null && bound.thread.equals(Thread.currentThread())) {
                bound.binding.close();
            }
        }
    }

    private record Carried(Thread thread, Errand.Binding binding) {}
}
