/**
 * The rules of money, stock, carts and keys. Start at {@link Commands}.
 *
 * <p>Every replica runs them on the same entries, so they depend on nothing but the state and the entry: no clock, no
 * chance, and nothing that this replica alone has in memory. {@link Writes} decides each key once. A command is checked
 * before it changes anything, since one that failed halfway would fail on every replica, at every start.
 */
package dev.tallowpay.store.commands;
