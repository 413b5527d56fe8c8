/**
 * Makes a folder ({@link Setup}), and starts ({@link Startup}) and restarts this machine's share of its cluster.
 *
 * <p>An empty folder may be a missing mount or an early copy, and a second, empty cluster would let paid keys pay
 * again. So {@link Founding} needs every host to answer that it knows of none, and a {@link FoundingPermit} that is
 * fresh.
 */
package dev.tallowpay.cluster.start;
