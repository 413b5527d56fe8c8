package dev.tallowpay.gateway.http;

import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Grows the process's table of file descriptors ahead of need. Linux doubles it on demand, and in a process with threads
 * each doubling blocks for 15 to 50 ms. A gateway that woke to a thousand connections would wait four times over.
 */
final class DescriptorTable {
    private static final System.Logger LOG = System.getLogger(DescriptorTable.class.getName());
    private static final AtomicBoolean GROWN = new AtomicBoolean();

    private DescriptorTable() {}

    /** Returns at once. The table never shrinks, so only the first call does anything. */
    static void growFor(int descriptors) {
        if (!GROWN.getAndSet(true)) {
            Thread.ofPlatform().name("descriptor-table").daemon().start(() -> grow(descriptors));
        }
    }

    private static void grow(int descriptors) {
        List<FileDescriptor> held = new ArrayList<>();
        try {
            try {
                while (held.size() < descriptors) {
                    held.add(FileDescriptor.from("/dev/null"));
                }
            } finally {
                for (FileDescriptor each : held) {
                    each.close();
                }
            }
        } catch (IOException e) {
            LOG.log(Level.WARNING, "could not make room for connections ahead of need", e);
        }
    }
}
