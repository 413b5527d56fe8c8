/** A drill from end to end, and the search for capacity. Start at {@link Drill}. */
package dev.tallowpay.harness.drill;
