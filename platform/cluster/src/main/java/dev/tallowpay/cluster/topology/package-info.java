/** What the user asks for, as a {@link Topology}, and its file. Reading it checks it, and touches no cluster. */
package dev.tallowpay.cluster.topology;
