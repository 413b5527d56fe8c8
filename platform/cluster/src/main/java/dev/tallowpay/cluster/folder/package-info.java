/** The files of a cluster's folder. {@link Folder} names them all. */
package dev.tallowpay.cluster.folder;
