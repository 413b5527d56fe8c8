/**
 * Judges a run from its record alone. Start at {@link Checker}. A check that had nothing to measure is not run, and
 * never held.
 */
package dev.tallowpay.harness.check;
