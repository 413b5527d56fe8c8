package dev.tallowpay.client;

import dev.tallowpay.client.Messages.Problem;
import java.util.Optional;

/**
 * All the attempts of one call, folded into one.
 *
 * @param value present exactly if the outcome is {@link Outcome#APPLIED}
 * @param problem the last thing that went wrong, if there is no value
 */
public record Result<T>(Outcome outcome, Optional<T> value, Optional<Problem> problem) {
    static <T> Result<T> applied(T value) {
        return new Result<>(Outcome.APPLIED, Optional.of(value), Optional.empty());
    }

    static <T> Result<T> failed(Outcome outcome, Problem problem) {
        return new Result<>(outcome, Optional.empty(), Optional.of(problem));
    }

    /** The value, or an {@link IllegalStateException} that gives the outcome and the problem. */
    public T orElseThrow() {
        return value.orElseThrow(() -> new IllegalStateException(outcome.label() + ": " + problem.orElseThrow()));
    }
}
