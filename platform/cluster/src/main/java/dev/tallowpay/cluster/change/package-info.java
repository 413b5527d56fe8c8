/**
 * The commands that change a running cluster. Each checks what it can first, asks the control group once, and then only
 * follows the change with a {@link Watch}. So the change ends whether or not the command lives to see it.
 */
package dev.tallowpay.cluster.change;
