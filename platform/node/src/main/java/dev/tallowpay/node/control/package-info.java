/**
 * The control group's parts on real sockets, disks and threads. {@link ViewFollower} keeps a node on the newest view
 * that it hears of, from the group or from a peer.
 */
package dev.tallowpay.node.control;
