/** The two ways in which a command fails: by a mistake of the user's, or by anything else. */
package dev.tallowpay.cluster.error;
