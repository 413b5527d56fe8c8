package dev.tallowpay.overload.service;

import java.util.Map;
import java.util.function.DoubleSupplier;

/** Where doors and routes register their metrics, each once. Names are in Micrometer's style, with dots. */
public interface Meters {
    Meters NONE = new Meters() {
        @Override
        public Runnable counter(String name, Map<String, String> tags) {
            return () -> {};
        }

        @Override
        public void gauge(String name, Map<String, String> tags, DoubleSupplier value) {}
    };

    /** Returns what adds one to the counter, from any thread. */
    Runnable counter(String name, Map<String, String> tags);

    /** A door or route that is built again registers the same name and tags, and its gauge replaces the earlier one. */
    void gauge(String name, Map<String, String> tags, DoubleSupplier value);
}
