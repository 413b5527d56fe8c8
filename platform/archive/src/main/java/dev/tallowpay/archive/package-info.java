/**
 * Objects that are written once and never changed, in a folder or an S3 bucket. Start at {@link ObjectStore}.
 *
 * <p>A name that a listing left out would pass for an object that was never written, and so hide a rollback or cut a
 * restore short. So a listing either ends whole or fails.
 */
package dev.tallowpay.archive;
