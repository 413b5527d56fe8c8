package dev.tallowpay.node.config;

import java.nio.file.Path;

/** A certificate chain and its PKCS #8 private key, both in PEM. */
public record KeyFiles(Path certificate, Path key) {}
