/**
 * A host as the one main process of a container. An empty volume joins other hosts and never begins a cluster, since it
 * may only be the wrong volume.
 */
package dev.tallowpay.cluster.host;
