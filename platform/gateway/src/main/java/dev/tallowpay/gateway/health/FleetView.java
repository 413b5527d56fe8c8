package dev.tallowpay.gateway.health;

import dev.tallowpay.overload.StandbySetting;
import java.util.Set;

/**
 * What a gateway tells its callers of the fleet.
 *
 * @param name its own, as a {@link StandbySetting}; 0 if the fleet is too small to judge anybody
 * @param fit whether it should have callers itself
 * @param unfit the indexes of the gateways that should not
 */
public record FleetView(int name, boolean fit, Set<Integer> unfit) {
    public static final FleetView ALONE = new FleetView(0, true, Set.of());

    public boolean shuns(int other) {
        return unfit.contains(StandbySetting.index(other));
    }
}
