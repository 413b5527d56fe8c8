/**
 * One node as a process: its configuration, logs, admin port and signals. {@link RunningNode} puts a tier's code on the
 * links.
 */
package dev.tallowpay.node;
