/**
 * Keeps replicas of two releases from reading one entry differently. The leader admits only what the format in force
 * has, and stamps each entry with it. A replica that meets a later stamp ends, and leaves its data alone.
 */
package dev.tallowpay.store.format;
