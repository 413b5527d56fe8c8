package dev.tallowpay.store.trust;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.control.member.ControlNode;
import dev.tallowpay.control.member.MemberDisk;
import dev.tallowpay.control.node.Contact;
import dev.tallowpay.control.state.StateMachine;
import dev.tallowpay.control.wire.Envelope;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.raft.EntryId;
import dev.tallowpay.raft.sim.MemoryLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** A real control node. */
final class ControlMachine extends Machine {
    /** @param mark the last write of the group that its member has applied from this disk */
    record Disk(MemoryLog log, MemoryFile snapshot, MemoryFile view, EntryId mark) {
        Disk copy() {
            return new Disk(new MemoryLog(log), snapshot.copy(), view.copy(), mark);
        }
    }

    Disk disk = new Disk(new MemoryLog(), new MemoryFile(), new MemoryFile(), EntryId.ORIGIN);

    private @Nullable ControlNode control;

    ControlMachine(World world, Node node) {
        super(world, node);
    }

    @Override
    void launch() throws IOException {
        disk = new Disk(opened(disk.log()), disk.snapshot(), disk.view(), disk.mark());
        control = new ControlNode(
                world.environmentOf(this),
                Contact.BY_VIEW,
                node.getId(),
                viewCache(disk.view()),
                new MemberDisk(disk.log(), disk.log()::compact, disk.snapshot()),
                key -> key,
                reason -> Judge.require(false, "the control node left: " + reason));
    }

    @Override
    void tick() {
        requireNonNull(control).tick();
    }

    @Override
    void receive(Envelope envelope) {
        try {
            requireNonNull(control).receive(envelope);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    void endTurn() throws IOException {
        requireNonNull(control).flush();
        if (control.member().leads()) {
            EntryId mark = MarkCheck.entry(
                    StateMachine.markOf(control.member().state(), 0).getLastWrite());
            disk = new Disk(disk.log(), disk.snapshot(), disk.view(), mark);
        }
    }
}
