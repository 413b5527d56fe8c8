/** The process that starts and stops a host's nodes as its view says. Nodes do not depend on it once they run. */
package dev.tallowpay.cluster.agent;
