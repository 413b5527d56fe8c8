/**
 * Moves sealed segments, and each group's position, to the archive. A replica drops its copy of a segment only after it
 * has itself compared the object with it.
 */
package dev.tallowpay.store.archive;
