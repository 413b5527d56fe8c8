package dev.tallowpay.store.history;

import dev.tallowpay.rpc.wire.Span;

/** An owner's idempotency key, by its serial. The subject is in UTF-8. */
public record SoughtKey(int slot, Span subject, Span serial) {}
