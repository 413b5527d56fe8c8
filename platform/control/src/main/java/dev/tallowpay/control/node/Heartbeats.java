package dev.tallowpay.control.node;

import static dev.tallowpay.control.state.Timing.HEARTBEAT_NANOS;

import dev.tallowpay.control.io.Environment;
import dev.tallowpay.control.state.Views;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Confirmation;
import dev.tallowpay.control.wire.Endpoint;
import dev.tallowpay.control.wire.Envelope;
import dev.tallowpay.control.wire.Heartbeat;
import dev.tallowpay.control.wire.HeartbeatReply;
import dev.tallowpay.control.wire.Response;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A process's side of its talk with the control group. It reports to the leader, and takes newer views from any member. */
final class Heartbeats {
    private static final System.Logger LOG = System.getLogger(Heartbeats.class.getName());

    /** A change takes several views, and each waits for the nodes' word on the last. */
    private static final int ALIKE_TO_REST = 6;

    private final Environment env;
    private final Contact contact;
    private final ViewCache cache;

    private long dueAt;
    /** Set by each answer of a leader and cleared by each heartbeat, so that after a miss all members are asked. */
    private @Nullable Endpoint leader;

    private ClusterState listed = ClusterState.getDefaultInstance();
    private List<Endpoint> members;
    private boolean leaderIsBehind;

    /** The heartbeats since the view, or what the process says, last changed. */
    private int alike;

    private Heartbeat last = Heartbeat.getDefaultInstance();
    private boolean leftOut;
    private boolean rested;

    private String refusal = "";

    Heartbeats(Environment env, Contact contact, ViewCache cache) {
        this.env = env;
        this.contact = contact;
        this.cache = cache;
        members = contact.members(listed);
        dueAt = env.now();
    }

    /** True once in each period. */
    boolean isDue() {
        boolean due = env.now() - dueAt >= 0;
        if (due) {
            dueAt = env.now() + HEARTBEAT_NANOS;
        }
        return due;
    }

    /**
     * Leaves out every second heartbeat, while a leader answers and nothing changes. A new leader still hears from this process
     * before it decides anything.
     */
    void sendUnlessNeedless(Heartbeat.Builder heartbeat) {
        if (!leftOut
                && alike >= ALIKE_TO_REST
                && leader != null
                && !leaderIsBehind
                && !cache.view().getApplying()
                && cache.isSaved()
                && withView(heartbeat).build().equals(last)) {
            leftOut = true;
        } else {
            send(heartbeat);
        }
    }

    /** Whether the only member that was asked no longer leads, and has said so later than it would have without a rest. */
    boolean isMisdirected(Envelope envelope) {
        return rested
                && envelope.hasHeartbeatReply()
                && !envelope.getHeartbeatReply().getLeads();
    }

    private Heartbeat.Builder withView(Heartbeat.Builder heartbeat) {
        ClusterState view = cache.view();
        heartbeat.setVersion(view.getVersion()).setSavedVersion(cache.savedVersion());
        return view.hasIdentity() ? heartbeat.setIdentity(view.getIdentity()) : heartbeat;
    }

    void send(Heartbeat.Builder heartbeat) {
        cache.save();
        ClusterState view = cache.view();
        Heartbeat plain = withView(heartbeat).build();
        alike = plain.equals(last) ? Math.min(alike + 1, ALIKE_TO_REST) : 0;
        last = plain;
        rested = leftOut;
        leftOut = false;
        if (leaderIsBehind) {
            heartbeat.setNewerView(view);
        }
        (leader == null ? members(view) : List.of(leader))
                .forEach(member -> env.send(member, Envelope.newBuilder().setHeartbeat(heartbeat)));
        leader = null;
        leaderIsBehind = false;
    }

    private List<Endpoint> members(ClusterState view) {
        if (!view.equals(listed)) {
            listed = view;
            members = contact.members(view);
        }
        return members;
    }

    /** Returns the confirmation that came with it, if one did. */
    Optional<Confirmation> receive(Envelope envelope) {
        if (envelope.getRequest().hasInspect()) {
            respond(envelope, "");
        }
        if (!envelope.hasHeartbeatReply()) {
            return Optional.empty();
        }
        HeartbeatReply reply = envelope.getHeartbeatReply();
        cache.offer(reply.getView());
        if (!Views.sameCluster(reply.getIdentity(), cache.view().getIdentity())) {
            refused(envelope.getFrom().getAddress() + " belongs to another cluster");
            return Optional.empty();
        }
        if (reply.getLeads()) {
            leader = envelope.getFrom();
            leaderIsBehind = reply.getVersion() < cache.view().getVersion();
            refused(reply.getRefusal());
        }
        return reply.hasConfirmation() ? Optional.of(reply.getConfirmation()) : Optional.empty();
    }

    void respond(Envelope asked, String refusal) {
        Response.Builder response = Response.newBuilder()
                .setId(asked.getRequest().getId())
                .setRefusal(refusal)
                .setState(cache.view());
        env.send(asked.getFrom(), Envelope.newBuilder().setResponse(response));
    }

    private void refused(String reason) {
        if (!reason.isEmpty() && !reason.equals(refusal)) {
            LOG.log(System.Logger.Level.WARNING, "the control group refuses this process: {0}", reason);
        }
        refusal = reason;
    }

    String refusal() {
        return refusal;
    }
}
