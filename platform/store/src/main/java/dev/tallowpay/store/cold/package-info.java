/**
 * Keeps the disk off the applying thread. Work that lacks data throws {@link NotInMemory}, having changed nothing, and
 * is tried again once a {@link Lane}'s threads have fetched it.
 */
package dev.tallowpay.store.cold;
