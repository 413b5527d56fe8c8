package dev.tallowpay.node.config;

import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.gateway.auth.Access;

/**
 * The settings of a topology that was edited while the cluster was stopped, of which the control group has yet to hear.
 *
 * @param specVersion of the spec that was edited. Any later spec takes the edit's place
 */
public record PendingEdit(long specVersion, SharedSettings settings) {
    /** What the edit removes is shut out from the start. What it adds waits for the view. */
    public Access narrow(ClusterState view) {
        Access access = SharedSettings.of(view).access();
        return view.getSpecVersion() > specVersion ? access : access.commonWith(settings.access());
    }
}
