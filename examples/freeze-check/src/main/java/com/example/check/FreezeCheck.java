package com.example.check;

import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Offers an example a steady open-loop load, and freezes its last service for 4 s. Exits with 1 if attempts at
 * any service exceed 1.2 times the organic requests, or if goodput is not back within 2 s.
 *
 * <p>Argument: the folder of a built example.
 */
public final class FreezeCheck {
    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);
    private static final int PER_SECOND = Integer.getInteger("rate", 200);

    // Seconds into the run. The load rises slowly at first, because every JVM is cold.
    private static final int RAMP_END = 6;
    private static final int STEADY = 9;
    private static final int FREEZE = 14;
    private static final int THAW = 18;
    private static final int END = 31;

    private FreezeCheck() {}

    public static void main(String[] args) throws Exception {
        Path example = Path.of(args[0]);
        boolean held;
        try (var chain = new Chain(example)) {
            Devices devices = switch (example.getFileName().toString()) {
                case "grpc-chain" -> GrpcDevices.start(chain);
                case "spring-boot" -> HttpDevices.start(chain);
                default -> throw new IllegalArgumentException("no such example: " + example);
            };
            chain.awaitListening();
            // Loading the classes takes seconds, which is no part of the test.
            devices.ask().get();
            held = run(chain, devices);
        }
        System.exit(held ? 0 : 1);
    }

    private static boolean run(Chain chain, Devices devices) throws Exception {
        var organic = new Events();
        var prompt = new Events();
        var answered = new Events();
        long start = System.nanoTime();
        var fault = new FutureTask<>(() -> {
            sleepUntil(start + FREEZE * SECOND);
            chain.signalLast("STOP");
            sleepUntil(System.nanoTime() + (THAW - FREEZE) * SECOND);
            long thawedAt = System.nanoTime();
            chain.signalLast("CONT");
            return thawedAt;
        });
        new Thread(fault).start();
        for (long due = 0; due < END * SECOND; due += spacingAt(due)) {
            sleepUntil(start + due);
            long askedAt = System.nanoTime();
            organic.add(askedAt);
            devices.ask().thenAccept(ok -> {
                if (ok) {
                    answered.add(askedAt);
                }
                if (ok && System.nanoTime() - askedAt <= SECOND) {
                    prompt.add(askedAt);
                }
            });
        }
        sleepUntil(System.nanoTime() + SECOND);
        var timeline =
                new Judge.Timeline(start + STEADY * SECOND, start + FREEZE * SECOND, fault.get(), start + END * SECOND);
        return new Judge(timeline, organic, prompt, answered).report(chain.attempts());
    }

    private static long spacingAt(long elapsed) {
        double ramp = Math.min(1, 0.05 + (double) elapsed / (RAMP_END * SECOND));
        return (long) (SECOND / (PER_SECOND * ramp));
    }

    private static void sleepUntil(long instant) {
        for (long left; (left = instant - System.nanoTime()) > 0; ) {
            LockSupport.parkNanos(left);
        }
    }
}
