package dev.tallowpay.store.requests;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;

/**
 * The commands of one entry of format 7 or 8, in their order. A {@link FlatCheckout} leaves out its preamble if the last one before it will
 * do, which nearly always does. Use it either to write an entry or to read one.
 */
public final class RecordRun {
    private static final byte[] NONE = {};

    /** The last record that had a preamble. */
    private byte[] whole = NONE;

    /** As the entry holds it. */
    public ByteString shorten(byte[] command) {
        if (RecordLayout.isRecord(command)) {
            if (whole.length > 0 && RecordLayout.canTakePreambleOf(command, whole)) {
                return UnsafeByteOperations.unsafeWrap(
                        command, RecordLayout.PREAMBLE_BYTES, command.length - RecordLayout.PREAMBLE_BYTES);
            }
            whole = command;
        }
        return UnsafeByteOperations.unsafeWrap(command);
    }

    /** Give it every command, those that came too late as well. */
    public byte[] restore(ByteString logged) {
        if (whole.length > 0 && !logged.isEmpty() && logged.byteAt(0) == RecordLayout.BODY_MARK) {
            byte[] record = new byte[RecordLayout.PREAMBLE_BYTES + logged.size()];
            System.arraycopy(whole, 0, record, 0, RecordLayout.PREAMBLE_BYTES);
            logged.copyTo(record, RecordLayout.PREAMBLE_BYTES);
            return record;
        }
        byte[] command = logged.toByteArray();
        whole = RecordLayout.isRecord(command) ? command : whole;
        return command;
    }
}
