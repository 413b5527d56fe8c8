/** The threads and timers that the client and the adapters share. Not part of the API. */
package dev.tallowpay.overload.threads;
