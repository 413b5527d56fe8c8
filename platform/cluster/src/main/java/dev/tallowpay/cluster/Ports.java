package dev.tallowpay.cluster;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Scanner;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds a run of free loopback ports outside the kernel's ephemeral range, where no outgoing connection can take the
 * port of a node that is restarting.
 *
 * <p>Between finding ports and the nodes' binding them, another cluster could find the same ones. So the finder holds
 * the first <em>UDP</em> port of each block of the run. That excludes other finders, whoever runs them, leaves the TCP
 * ports to the nodes, and ends with the process.
 */
final class Ports {
    private static final int BLOCK = 32;
    private static final int LOWEST = 10_240;
    private static final int END = 65_536;

    /** A claim on a run of ports, to be held until their nodes listen. */
    record Lease(int basePort, List<DatagramSocket> guards) implements AutoCloseable {
        @Override
        public void close() {
            guards.forEach(DatagramSocket::close);
        }
    }

    private Ports() {}

    /** Claims {@code count} ports: from {@code preferredBase} if they are free, else from a random place. */
    static Lease lease(int count, int preferredBase) {
        return keep(run(preferredBase, count)).orElseGet(() -> leaseAvoiding(count, new TreeSet<>()));
    }

    /** Claims a run from a random place. The ports to avoid may well be free now. */
    static Lease leaseAvoiding(int count, SortedSet<Integer> avoided) {
        List<Integer> bases = candidates(count);
        Collections.shuffle(bases);
        return bases.stream()
                .filter(base -> avoided.subSet(base, base + count).isEmpty())
                .map(base -> keep(run(base, count)))
                .flatMap(Optional::stream)
                .findFirst()
                .orElseThrow(() -> new ClusterException(
                        "found no " + count + " free ports in a row; stop another cluster, or set base_port"));
    }

    /** Claims these very ports, if all are free. */
    static Optional<Lease> keep(SortedSet<Integer> ports) {
        if (ports.first() < LOWEST) {
            return Optional.empty();
        }
        InetAddress loopback = InetAddress.getLoopbackAddress();
        Lease lease = new Lease(ports.first(), new ArrayList<>());
        try {
            for (int block :
                    ports.stream().map(port -> port - port % BLOCK).distinct().toList()) {
                lease.guards().add(new DatagramSocket(new InetSocketAddress(loopback, block)));
                for (int port = block; port < block + BLOCK; port++) {
                    new ServerSocket(port, 1, loopback).close();
                }
            }
            return Optional.of(lease);
        } catch (IOException taken) {
            lease.close();
            return Optional.empty();
        }
    }

    private static SortedSet<Integer> run(int base, int count) {
        return IntStream.range(base, base + count).boxed().collect(Collectors.toCollection(TreeSet::new));
    }

    private static List<Integer> candidates(int count) {
        // Files.readString reads one byte first, after which a sysctl file gives no more.
        try (Scanner range = new Scanner(Files.newBufferedReader(Path.of("/proc/sys/net/ipv4/ip_local_port_range")))) {
            int firstEphemeral = range.nextInt();
            int lastEphemeral = range.nextInt();
            List<Integer> bases = new ArrayList<>();
            for (int base = LOWEST; base + count <= END; base += BLOCK) {
                if (base + count <= firstEphemeral || base > lastEphemeral) {
                    bases.add(base);
                }
            }
            return bases;
        } catch (IOException e) {
            throw new ClusterException("cannot read the range of ephemeral ports", e);
        }
    }
}
