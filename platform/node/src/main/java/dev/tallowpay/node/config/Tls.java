package dev.tallowpay.node.config;

import java.nio.file.Path;

/** Links present {@code link} and accept only certificates from {@code authority}; gateways present {@code gateway}. */
public record Tls(Path authority, KeyFiles link, KeyFiles gateway) {}
