/**
 * Pure functions that place hosts, nodes, replicas and slots. While there are three zones, none gets a group's
 * majority.
 */
package dev.tallowpay.control.plan;
