/**
 * Launches this machine's processes, each by a {@link JvmCommand} or in a standby. Commands and the agent all come to
 * {@link Launching}, and take turns by the folder's lock.
 */
package dev.tallowpay.cluster.launch;
