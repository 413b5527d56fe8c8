/**
 * The parts of {@code dev.tallowpay.overload}, assembled for a service of any protocol: a {@link Door} on the way
 * in, a {@link Route} on each way out, and an {@link Errand} between them. An adapter only translates.
 */
package dev.tallowpay.overload.service;
