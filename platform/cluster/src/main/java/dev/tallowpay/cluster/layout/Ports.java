package dev.tallowpay.cluster.layout;

import dev.tallowpay.cluster.error.ClusterException;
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
public final class Ports {
    private static final int BLOCK = 32;
    private static final int MARGIN = 2 * BLOCK;
    public static final int LOWEST = 10_240;
    private static final int END = 65_536;

    /** A claim on a run of ports, to be held until their nodes listen. */
    public record Lease(int basePort, List<DatagramSocket> guards) implements AutoCloseable {
        @Override
        public void close() {
            guards.forEach(DatagramSocket::close);
        }
    }

    private Ports() {}

    /** The first of a run that is free now, and stays unclaimed. */
    public static int findRun(int count) {
        try (Lease lease = leaseAvoiding(count, new TreeSet<>())) {
            return lease.basePort();
        }
    }

    /** Claims a run from a random place. The ports to avoid may well be free now. */
    public static Lease leaseAvoiding(int count, SortedSet<Integer> avoided) {
        List<Integer> bases = candidates(count);
        Collections.shuffle(bases);
        return bases.stream()
                .filter(base -> avoided.subSet(base, base + count).isEmpty())
                .filter(base -> isClear(base, count))
                .map(base -> keep(run(base, count)))
                .flatMap(Optional::stream)
                .findFirst()
                .orElseThrow(() -> new ClusterException(
                        "found no " + count + " free ports in a row; stop another cluster, or set base_port"));
    }

    /** A cluster gives its new nodes the ports above its run, so runs keep apart. */
    private static boolean isClear(int base, int count) {
        int from = Math.max(LOWEST, base - MARGIN);
        Optional<Lease> around = keep(run(from, Math.min(END, base + count + MARGIN) - from));
        around.ifPresent(Lease::close);
        return around.isPresent();
    }

    /** Claims these very ports, if all are free. */
    public static Optional<Lease> keep(SortedSet<Integer> ports) {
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
            // The control group wants room above the run for each node's successor.
            for (int base = LOWEST; base + 3 * count + BLOCK < END; base += BLOCK) {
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
