/** The certificates of a cluster with TLS: makes, checks and renews their files, and lets a client trust them. */
package dev.tallowpay.cluster.certificates;
