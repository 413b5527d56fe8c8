package dev.tallowpay.store;

import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Role;

/** One replica of one shard. */
public final class StoreRole {
    private StoreRole() {}

    public static Role start(Node node, StoreSettings settings) {
        return new Role() {
            @Override
            public boolean ready() {
                return false;
            }

            @Override
            public java.util.Map<String, Object> status() {
                return java.util.Map.of();
            }

            @Override
            public void stop(Runnable stopped) {
                stopped.run();
            }
        };
    }
}
