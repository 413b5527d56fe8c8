/** The frames and header compression of HTTP/2, read and written in place. See journal/own-http2.md. */
package dev.tallowpay.gateway.http2;
