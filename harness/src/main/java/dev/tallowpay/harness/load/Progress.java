package dev.tallowpay.harness.load;

/** Running totals of this machine's counted traffic, for display while a run goes on. */
public record Progress(long organic, long attempts, long good) {}
