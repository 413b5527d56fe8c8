package dev.tallowpay.harness.check;

import java.util.List;

/**
 * One check, in words.
 *
 * @param evidence for a broken check, a few cases: what is wrong, then the history lines that show it
 */
public record Finding(String name, Status status, String limit, String measured, List<String> evidence) {}
