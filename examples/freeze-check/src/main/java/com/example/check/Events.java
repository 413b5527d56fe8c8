package com.example.check;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Instants, as given by {@link System#nanoTime}. Thread-safe. */
final class Events {
    private final Queue<Long> instants = new ConcurrentLinkedQueue<>();

    void add(long instant) {
        instants.add(instant);
    }

    long between(long from, long to) {
        return instants.stream()
                .filter(instant -> instant - from >= 0 && instant - to < 0)
                .count();
    }
}
