/**
 * What the gateway, pricing and the ledger share: the operations, their limits, and the way to the store.
 * {@link OperationTable} has a row for each operation.
 *
 * <p>An {@link Exchange} is one attempt in one tier. Only its last call to the store may settle its key, and whatever
 * that call gets in place of an answer goes back unchanged. So no tier can turn an unknown outcome into a refusal.
 */
package dev.tallowpay.domain;
