package dev.tallowpay.cluster.migrate;

import com.google.protobuf.ByteString;
import dev.tallowpay.cluster.error.ClusterException;
import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.remote.Consoles;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Endpoint;
import dev.tallowpay.control.wire.Envelope;
import dev.tallowpay.control.wire.OldFolder;
import dev.tallowpay.control.wire.Request;
import dev.tallowpay.control.wire.Response;
import dev.tallowpay.rpc.ControlPort;
import dev.tallowpay.rpc.Envelopes;
import dev.tallowpay.rpc.LinkTls;
import dev.tallowpay.rpc.Trusted;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets the hosts that are being upgraded compare their folders. They meet on the ports of their stopped nodes, since a host
 * with an old map knows no others. One that comes late is given the view instead, by an agent or by a node that runs.
 */
final class Rendezvous implements AutoCloseable {
    private static final int PORTS_PER_HOST = 4;
    private static final int DIAL_MILLIS = 1_000;
    private static final Duration ROUND = Duration.ofMillis(250);

    /** For the hosts that are not needed, and for a node of this release between listening and answering. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private static final Duration LIMIT = Duration.ofMinutes(3);

    private final OldFolder own;
    private final Map<String, String> movedHosts;
    private final @Nullable LinkTls tls;
    private final List<ControlPort> ports = new ArrayList<>();
    private final Set<OldFolder> heard = ConcurrentHashMap.newKeySet();
    private final Map<String, Long> listeningSince = new HashMap<>();
    private volatile @Nullable ClusterState view;

    /** {@code movedHosts} has addresses that take the place of the map's. */
    Rendezvous(OldFolder own, Map<String, String> movedHosts, @Nullable LinkTls tls) {
        this.own = own;
        this.movedHosts = movedHosts;
        this.tls = tls;
        heard.add(own);
    }

    /** The folders that have been heard of, this one included. */
    OldFolders folders() {
        return new OldFolders(List.copyOf(heard));
    }

    /** Returns the view of hosts that have migrated already, or nothing once the {@link #folders} suffice for a charter. */
    Optional<ClusterState> await(Consumer<String> notes) {
        if (folders().silentHosts().isEmpty()) {
            return Optional.empty();
        }
        own.getHostsList().stream()
                .flatMap(host -> addresses(host).stream())
                .toList()
                .forEach(this::listen);
        ControlPort dialling = open("migration");
        byte[] question = Envelope.newBuilder()
                .setFrom(Endpoint.newBuilder().setAddress("migration-" + UUID.randomUUID()))
                .setRequest(Request.newBuilder().setInspect(Request.Empty.getDefaultInstance()))
                .setOldFolder(own)
                .build()
                .toByteArray();
        long began = System.nanoTime();
        for (int noted = 0; view == null; ) {
            OldFolders known = folders();
            List<String> silent = known.silentHosts();
            silent.stream()
                    .flatMap(host -> addresses(host).stream())
                    .forEach(to ->
                            dialling.loop().execute(() -> dialling.envelopes().send(to, question)));
            // After the last round too, so that this host's answers get out.
            LockSupport.parkNanos(ROUND.toNanos());
            requireDown(silent);
            long waited = System.nanoTime() - began;
            if (silent.isEmpty() || (known.suffice() && listeningSince.isEmpty() && waited > PATIENCE.toNanos())) {
                break;
            }
            String obstacle =
                    "the upgrade needs most hosts, and one with a gateway, but %s do not answer; run 'up' there"
                            .formatted(silent);
            if (waited > LIMIT.toNanos()) {
                throw new ClusterException(obstacle + ". This folder is unchanged");
            }
            if (waited / PATIENCE.toNanos() > noted) {
                noted++;
                notes.accept("Waiting: " + obstacle);
            }
        }
        return Optional.ofNullable(view);
    }

    private List<InetSocketAddress> addresses(String host) {
        OldMap map = folders().map();
        return map.linkPorts(host).stream()
                .limit(PORTS_PER_HOST)
                .map(port -> new InetSocketAddress(movedHosts.getOrDefault(host, map.address(host)), port))
                .filter(address -> !address.isUnresolved())
                .toList();
    }

    /** Under the node's name, or a host that has migrated would take this one for a stranger. */
    private void listen(InetSocketAddress address) {
        try {
            open(new OldMap(own.getMap()).nodeAt(address.getPort())).listen(address);
        } catch (IOException taken) {
            // It can still dial, and the node's own start will report the port.
            ports.removeLast();
        }
    }

    private ControlPort open(String name) {
        List<byte[]> keys =
                own.getLinkKeysList().stream().map(ByteString::toByteArray).toList();
        ControlPort port = new ControlPort(name, null, keys, tls);
        port.loop().execute(() -> port.envelopes().onEnvelope(this::receive));
        ports.add(port);
        return port;
    }

    private void receive(Envelopes.Sender sender, byte[] bytes) {
        Envelope envelope = Trusted.parse(Envelope.parser(), bytes);
        if (envelope.getOldFolder().getCluster() == own.getCluster()) {
            heard.add(envelope.getOldFolder());
            if (envelope.hasRequest()) {
                sender.post(Envelope.newBuilder().setOldFolder(own).build().toByteArray());
            }
        } else if (envelope.getRequest().hasInspect()) {
            Response.Builder noView =
                    Response.newBuilder().setId(envelope.getRequest().getId());
            sender.post(Envelope.newBuilder().setResponse(noView).build().toByteArray());
        }
        for (ClusterState offered :
                List.of(envelope.getResponse().getState(), envelope.getRequest().getInstall())) {
            if (offered.getIdentity().getCluster() == own.getCluster()) {
                view = offered;
            }
        }
    }

    /** A node of an earlier release listens, and never answers. */
    private void requireDown(List<String> silent) {
        List<String> listening = Consoles.each(
                        silent,
                        host -> Optional.of(host)
                                .filter(_ -> addresses(host).stream().anyMatch(Rendezvous::listens)))
                .stream()
                .flatMap(Optional::stream)
                .toList();
        listeningSince.keySet().retainAll(listening);
        for (String host : listening) {
            if (System.nanoTime() - listeningSince.computeIfAbsent(host, _ -> System.nanoTime()) > PATIENCE.toNanos()) {
                throw new InputException(
                        "host %s still runs the earlier release, or has another link.key; run 'down' on every host first"
                                .formatted(host));
            }
        }
    }

    private static boolean listens(InetSocketAddress address) {
        try (Socket socket = new Socket()) {
            socket.connect(address, DIAL_MILLIS);
            return true;
        } catch (IOException closed) {
            return false;
        }
    }

    @Override
    public void close() {
        ports.forEach(ControlPort::close);
    }
}
