/**
 * A member of the control group: the Raft core, with the cluster's state as its state machine. It has no threads or
 * sockets, so simulations run the same code.
 */
package dev.tallowpay.control.member;
