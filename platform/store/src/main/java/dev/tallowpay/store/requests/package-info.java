/** Checks a command, and reads it where it lies. */
package dev.tallowpay.store.requests;
