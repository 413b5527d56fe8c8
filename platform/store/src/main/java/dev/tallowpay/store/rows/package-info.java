/**
 * Owners' accounts and other rows, in memory outside the heap. An account changes in place in its cell, and becomes a
 * row of the table only at a flush. Nearly every key that is looked for is new, which filters tell without a search.
 */
package dev.tallowpay.store.rows;
