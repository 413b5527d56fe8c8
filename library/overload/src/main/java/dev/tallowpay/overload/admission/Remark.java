package dev.tallowpay.overload.admission;

import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * A word that a server's owner adds to a {@linkplain AdmissionController#tick report}, for the other owners. It needs no
 * message of its own, and controllers of any release pass over it.
 *
 * @param idle whether the server's next report may be an {@link AdmissionController#IDLE_PERIOD} away
 * @param word 0 if the report has none
 */
public record Remark(int server, boolean idle, int word) {
    /** It looks like the figure of a class of traffic that nobody has. */
    private static final short PLACE = -1;

    public static ByteBuffer add(byte[] report, int word) {
        return ByteBuffer.allocate(report.length + Report.FIGURE_BYTES)
                .put(report)
                .putShort(PLACE)
                .putInt(word)
                .flip();
    }

    /** Leaves the buffer as it is. Empty if it holds no report in a known format. */
    public static Optional<Remark> on(ByteBuffer report) {
        ByteBuffer rest = report.slice();
        Report head = Report.readHead(rest, 0);
        if (head == null) {
            return Optional.empty();
        }
        int last = rest.limit() - Report.FIGURE_BYTES;
        int word = rest.hasRemaining() && rest.getShort(last) == PLACE ? rest.getInt(last + Short.BYTES) : 0;
        return Optional.of(new Remark(head.server, head.state == Report.State.IDLE, word));
    }
}
