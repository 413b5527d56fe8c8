package dev.tallowpay.adapters.servlet.jersey;

import jakarta.ws.rs.RuntimeType;
import jakarta.ws.rs.core.Configuration;
import jakarta.ws.rs.core.Feature;
import jakarta.ws.rs.core.FeatureContext;

/** Puts Jersey's {@code @ManagedAsync} methods on their request's errand. Jersey 3.1 and later find it by themselves. */
public final class ErrandFeature implements Feature {
    public ErrandFeature() {}

    @Override
    public boolean configure(FeatureContext context) {
        // Clients and other implementations of Jakarta REST load this too, and may lack the listener's types.
        Configuration runtime = context.getConfiguration();
        boolean jerseyServer = runtime.getRuntimeType() == RuntimeType.SERVER
                && runtime.getClass().getName().startsWith("org.glassfish.jersey.");
        if (jerseyServer) {
            context.register(new ErrandListener());
        }
        return jerseyServer;
    }
}
