/** Throwaway clusters that take every kind of request, to make the start-up caches and to rehearse standbys. */
package dev.tallowpay.cluster.training;
