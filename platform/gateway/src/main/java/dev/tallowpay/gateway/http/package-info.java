/**
 * HTTP/1.1 and HTTP/2 on one port. It knows nothing of the API. Start at {@link HttpServer}.
 *
 * <p>A deadline counts from when its request could first have arrived, which after a pause or a cut is long before it
 * is read. So a connection's {@link Intake} and {@link LinkWatch} keep track of its input's age. {@link Connections}
 * bounds what all callers together can make a loop hold.
 */
package dev.tallowpay.gateway.http;
