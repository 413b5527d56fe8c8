/**
 * A cluster as one folder on one machine sees it. Start at {@link Cluster}.
 *
 * <p>A {@link Topology} is what the user asks for. The control group turns that into a view, which says where every
 * node is, and the folder keeps the newest one. All state is in the folder or the control group, so a command may be
 * interrupted and repeated.
 */
package dev.tallowpay.cluster;
