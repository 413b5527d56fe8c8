package com.example.check;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The callers of an example's edge, who are the only ones to retry. */
interface Devices {
    Duration PATIENCE = Duration.ofSeconds(30);

    /** Starts one organic request. The result says whether any of its attempts was answered. */
    CompletableFuture<Boolean> ask();
}
