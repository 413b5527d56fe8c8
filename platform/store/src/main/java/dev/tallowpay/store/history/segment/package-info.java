/** The bytes of sealed segments. All replicas, of any release, must write the same ones. */
package dev.tallowpay.store.history.segment;
