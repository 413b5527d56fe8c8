/** Where each process of a view has its place: host, ports and folder. */
package dev.tallowpay.cluster.layout;
