package dev.tallowpay.rpc;

import io.netty.handler.ssl.SslContext;

/** Mutual TLS for the links that a node opens and accepts. */
public record LinkTls(SslContext client, SslContext server) {}
