/** Reads a node's admin port over HTTP. That takes no key and no control group. */
package dev.tallowpay.cluster.admin;
