/** The cluster's keys and certificates, as files. The view has the keys in force, and the files follow it. */
package dev.tallowpay.cluster.secrets;
