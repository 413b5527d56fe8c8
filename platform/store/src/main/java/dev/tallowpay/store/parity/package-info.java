/**
 * Mends small damage in files of which no peer has a copy. It is the last resort, for when every replica is damaged.
 */
package dev.tallowpay.store.parity;
