/**
 * The files of a cluster's folder. {@link Folder} names them all. The view has the keys in force, and the files of
 * {@link Secrets} follow it.
 */
package dev.tallowpay.cluster.folder;
