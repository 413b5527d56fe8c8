package dev.tallowpay.raft;

/**
 * The replicas that must report to one that has just started before it may vote or acknowledge. Only
 * {@link #ALL} is safe; tests supply less to show that writes are then lost.
 */
@FunctionalInterface
public interface Witnesses {
    Witnesses ALL = replica -> true;

    boolean include(int replica);
}
