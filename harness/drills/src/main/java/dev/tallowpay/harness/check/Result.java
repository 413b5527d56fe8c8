package dev.tallowpay.harness.check;

import dev.tallowpay.harness.history.Attempt;
import org.jspecify.annotations.Nullable;

/**
 * What a request came to, for its caller.
 *
 * @param good its good answer: correct, definite and within its attempt's deadline
 * @param finished whether a correct, definite answer came within the caller's patience
 * @param waitUs until then; the whole patience if none did
 */
record Result(@Nullable Attempt good, boolean finished, long waitUs) {
    static Result of(Story story, boolean correct) {
        Attempt answer = correct ? story.answer : null;
        long tookUs = answer == null ? Faults.FOREVER : story.tookUs(answer);
        return new Result(
                correct ? story.firstInTime() : null,
                tookUs <= story.patienceUs(),
                Math.min(tookUs, story.patienceUs()));
    }
}
