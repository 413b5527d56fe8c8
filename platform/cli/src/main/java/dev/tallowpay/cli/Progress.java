package dev.tallowpay.cli;

import java.util.function.Consumer;

/** Prints each step of a long command, with the seconds since it began. */
final class Progress implements Consumer<String> {
    private final long began = System.nanoTime();

    @Override
    public void accept(String step) {
        System.out.printf("%6.1f s  %s%n", (System.nanoTime() - began) / 1e9, step);
    }
}
