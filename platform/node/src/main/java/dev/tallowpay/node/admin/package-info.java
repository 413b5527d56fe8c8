/** What a process tells of itself on its admin port: its {@link Health}, build and metrics. */
package dev.tallowpay.node.admin;
