package dev.tallowpay.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.admission.Triage;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.gateway.kit.Answer;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.Http2Wire;
import dev.tallowpay.gateway.kit.TestGateway;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Loop;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The edge here dismisses only the first request that it is asked about, so any other refusal is that one's, extended. */
class DismissalTest {
    private final AtomicInteger asked = new AtomicInteger();
    private final AtomicInteger counted = new AtomicInteger();

    @AutoClose
    private final TestGateway gateway = new TestGateway(new Edge() {
        @Override
        public void submit(Attempt attempt, Consumer<Verdict> done) {
            done.accept(TestGateway.receipt(attempt));
        }

        @Override
        public Triage triage(Loop loop) {
            return new Triage() {
                @Override
                public boolean dismisses(long arrivedAt, Deadline deadline) {
                    return asked.incrementAndGet() == 1;
                }
            };
        }

        @Override
        public void dismissed(Flow flow, long arrivedAt, Cause cause, int attempts) {
            counted.addAndGet(attempts);
        }
    });

    @AutoClose
    private final Http2Wire wire = new Http2Wire(gateway.socket(), true);

    DismissalTest() throws IOException {}

    @Test
    void theRestOfTheReadGetsTheSameAnswerUnderItsOwnIdsAndTheNextReadDoesNot() throws Exception {
        List<Answer> answers = inOneRead(List.of(marked("a"), marked("b"), marked("c")));

        assertThat(answers).extracting(Answer::code).containsOnly("unread");
        assertThat(answers)
                .extracting(answer -> answer.headers().remove("x-request-id"))
                .containsExactly("a", "b", "c");
        assertThat(answers).containsOnly(answers.getFirst());
        assertThat(counted).hasValue(3);
        assertThat(inOneRead(List.of(marked("d"), marked("e"))))
                .extracting(Answer::status)
                .containsOnly(201);
    }

    @Test
    void aRequestThatHasItsConnectionToItselfIsRead() throws Exception {
        assertThat(wire.call(marked("alone")).status()).isEqualTo(201);
        assertThat(asked).hasValue(0);
    }

    @Test
    void requestsOfAnotherKindAreHandledInFull() throws Exception {
        List<Answer> answers = inOneRead(List.of(
                marked("first"),
                Call.checkout("unmarked").set("x-request-id", "unmarked"),
                marked("zero").set("attempt", "0"),
                marked("badly-named").set("x-request-id", "x".repeat(500)),
                Call.of("POST", "/nowhere").set("attempt", "1").set("x-request-id", "nowhere"),
                Call.of("GET", "/v1/checkouts").set("attempt", "1").set("x-request-id", "read"),
                marked("last")));

        // Streams are answered in any order. The one with a bad id is given another.
        assertThat(answers)
                .extracting(answer -> answer.status() == 400
                        ? "400"
                        : answer.status() + " " + answer.headers().get("x-request-id"))
                .containsExactlyInAnyOrder(
                        "503 first", "201 unmarked", "201 zero", "400", "404 nowhere", "405 read", "503 last");
    }

    @Test
    void soAreThoseThatCanWaitLongerOrHoldATicket() throws Exception {
        List<Answer> answers = inOneRead(List.of(
                marked("first"),
                marked("patient").set("deadline-ms", "30000"),
                marked("booked").set("retry-ticket", "t"),
                marked("last")));

        assertThat(answers)
                .extracting(answer -> answer.status() + " " + answer.headers().get("x-request-id"))
                .containsExactlyInAnyOrder("503 first", "201 patient", "201 booked", "503 last");
    }

    /** Each key and id goes into the table, and pushes older fields out. */
    @Test
    void theHeaderTableStaysInStep() throws Exception {
        List<String> ids = IntStream.range(0, 100).mapToObj(i -> "id-" + i % 70).toList();
        List<Answer> answers = inOneRead(ids.stream().map(DismissalTest::marked).toList());

        assertThat(answers)
                .extracting(answer -> answer.headers().get("x-request-id"))
                .containsExactlyInAnyOrderElementsOf(ids);
        assertThat(wire.call(marked("id-69")).headers()).containsEntry("x-request-id", "id-69");
    }

    @Test
    void theCallersWindowIsNotOverrun() throws Exception {
        byte[] windowOfTenBytes = {0, 4, 0, 0, 0, 10};
        wire.write(Http2Wire.frame(Http2FrameTypes.SETTINGS, 0, 0, windowOfTenBytes));
        sendInOneRead(List.of(marked("a"), marked("b")));

        List<Integer> bodies = new ArrayList<>();
        while (bodies.size() < 2) {
            Http2Wire.Frame frame = wire.readFrame();
            if (frame.type() == Http2FrameTypes.DATA) {
                bodies.add(frame.payload().remaining());
            }
        }
        assertThat(bodies).containsExactly(10, 10);
    }

    private static Call marked(String id) {
        return Call.checkout(id).set("attempt", "1").set("x-request-id", id);
    }

    private List<Answer> inOneRead(List<Call> calls) throws IOException {
        sendInOneRead(calls);
        List<Answer> answers = new ArrayList<>();
        while (answers.size() < calls.size()) {
            answers.add(wire.read());
        }
        return answers;
    }

    private void sendInOneRead(List<Call> calls) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (Call call : calls) {
            bytes.write(wire.encode(call));
        }
        wire.write(bytes.toByteArray());
    }
}
