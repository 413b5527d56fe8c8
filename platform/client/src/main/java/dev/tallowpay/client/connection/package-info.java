/**
 * Which connection a device uses, and when it gives one up. Not part of the API. It does no I/O; a {@link Transport}
 * does.
 *
 * <p>A dial costs the packets of several calls, and a whole fleet times out together. So a timeout closes nothing, and
 * {@link Connections} moves only once another connection has opened. A device calls too seldom to notice a sick
 * gateway, so another one tells it, on its {@link Standby}.
 */
package dev.tallowpay.client.connection;
