/**
 * What a backup keeps of a cluster's folder, a {@link Blueprint}, and how {@link Seeding} makes a new folder from it. No
 * node starts there until the restore has finished.
 */
package dev.tallowpay.cluster.seed;
