package dev.tallowpay.harness.check;

import java.util.List;

/**
 * One check, in words.
 *
 * @param evidence for a broken check, a few cases: what is wrong, then the history lines that show it
 */
public record Finding(String name, Status status, String limit, String measured, List<String> evidence) {
    static Finding of(String name, boolean held, String limit, String measured, List<String> evidence) {
        return new Finding(name, held ? Status.HELD : Status.BROKEN, limit, measured, evidence);
    }

    static Finding notRun(String name, String limit, String why) {
        return new Finding(name, Status.NOT_RUN, limit, why, List.of());
    }
}
