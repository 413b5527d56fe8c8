/** Turns the folders of releases without a control group into this release's. Start at {@link Migration}. */
package dev.tallowpay.cluster.migrate;
