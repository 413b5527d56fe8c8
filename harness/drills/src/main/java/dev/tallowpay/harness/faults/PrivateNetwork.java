package dev.tallowpay.harness.faults;

import static java.util.stream.Collectors.joining;

import dev.tallowpay.cluster.error.InputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The network namespace of one drill. A fault is a routing rule that sends the packets between two
 * sets of addresses on a detour; there is no firewall, and the namespace ends with its last process.
 * Faults on one link add up: a packet takes each delay in turn, and then meets any drop.
 */
public final class PrivateNetwork {
    /** Packets from any of the first addresses to any of the second. */
    record Way(Set<String> from, Set<String> to) {}

    /** A detour in force. */
    interface Detour {
        /** Restores the direct route and returns how many packets took the detour. */
        long end() throws IOException, InterruptedException;
    }

    private static final Path SETTINGS = Path.of("/proc/sys/net");
    private static final int FIRST_TABLE = 1_000;
    private static final int FIRST_DROP_PRIORITY = 15_000;
    private static final int LOCAL_RULE_PRIORITY = 30_000;

    private final AtomicInteger nextTable = new AtomicInteger(FIRST_TABLE);

    private PrivateNetwork() {}

    /** The words to put before a command so that it runs in a new namespace, as any user. */
    public static List<String> launcher() throws InterruptedException {
        String[] options = {"--user", "--map-root-user", "--net"};
        Tool.SS.locate();
        try {
            Tool.UNSHARE.run(
                    "", options[0], options[1], options[2], Tool.IP.locate().toString(), "link", "add", "type", "veth");
        } catch (IOException e) {
            throw new InputException(
                    "network faults need user and network namespaces, which this user may not make: " + e.getMessage());
        }
        List<String> words = new ArrayList<>(List.of(Tool.UNSHARE.locate().toString()));
        words.addAll(List.of(options));
        return words;
    }

    /** Sets up the namespace of a process that was started by {@link #launcher()}. */
    public static PrivateNetwork enter() throws IOException, InterruptedException {
        // Loopback is down only in a fresh namespace. This keeps the rules away from a network in use.
        if (!Tool.IP.run("", "-o", "link", "show", "up").isBlank()) {
            throw new IllegalStateException("network faults run only in a fresh network namespace");
        }
        // Devices made later may carry loopback addresses, and send no packets of their own.
        Files.writeString(SETTINGS.resolve("ipv4/conf/default/route_localnet"), "1");
        Files.writeString(SETTINGS.resolve("ipv4/conf/default/accept_local"), "1");
        Files.writeString(SETTINGS.resolve("ipv4/conf/default/rp_filter"), "0");
        Files.writeString(SETTINGS.resolve("ipv4/conf/all/rp_filter"), "0");
        // A packet that comes out of one detour may be sent on to the next, unless it has been tied to its socket.
        Files.writeString(SETTINGS.resolve("ipv4/ip_early_demux"), "0");
        Files.writeString(SETTINGS.resolve("ipv4/conf/default/forwarding"), "1");
        // The rule for local addresses comes first by default, and would win over every detour.
        ip(List.of(
                "link set lo up", "rule add pref %s lookup local".formatted(LOCAL_RULE_PRIORITY), "rule del pref 0"));
        return new PrivateNetwork();
    }

    /**
     * Sends packets down a cable whose far end ignores them. A blackhole route would not do: it
     * fails the sender's call at once, where a real loss leaves TCP to time out and back off.
     */
    Detour drop(List<Way> ways) throws IOException, InterruptedException {
        int table = nextTable.getAndAdd(ways.size());
        String device = "sink" + table;
        ip(List.of(
                "link add %s type veth peer name %<send".formatted(device),
                "link set %s arp off addrgenmode none".formatted(device),
                "link set %send addrgenmode none".formatted(device),
                "link set %send up".formatted(device)));
        Files.writeString(SETTINGS.resolve("ipv4/conf/%send/route_localnet".formatted(device)), "0");
        return divert(ways, table, FIRST_DROP_PRIORITY + table, device);
    }

    /** Delivers packets after {@code delay}, or when the detour ends if that is sooner. */
    Detour delay(List<Way> ways, Duration delay) throws IOException, InterruptedException {
        int table = nextTable.getAndAdd(ways.size() + 1);
        int afterOwnRules = table + 1;
        String device = "relay" + table;
        PacketRelay relay = new PacketRelay(device, delay);
        // What comes out of the relay skips this detour's rules, and those of the earlier ones.
        ip(List.of(
                "link set %s txqueuelen 10000 addrgenmode none".formatted(device),
                "rule add pref %s nop".formatted(afterOwnRules),
                "rule add pref 1 iif %s goto %s".formatted(device, afterOwnRules)));
        Detour detour = divert(ways, table, table, device);
        return () -> {
            relay.release();
            long packets = detour.end();
            relay.close();
            return packets;
        };
    }

    /** Aborts the senders' open connections, so that each peer gets a reset; returns how many. */
    long reset(List<Way> ways) throws IOException, InterruptedException {
        String filter = ways.stream()
                .map(way -> "( %s and %s )".formatted(anyOf("src", way.from()), anyOf("dst", way.to())))
                .collect(joining(" or "));
        return Tool.SS.run("", "-HKtn", "state", "established", filter).lines().count();
    }

    private static String anyOf(String end, Set<String> addresses) {
        return addresses.stream().map(address -> end + " " + address).collect(joining(" or ", "( ", " )"));
    }

    private static Detour divert(List<Way> ways, int firstTable, int priority, String device)
            throws IOException, InterruptedException {
        List<String> routes = new ArrayList<>(List.of("link set %s mtu %s up".formatted(device, PacketRelay.MTU)));
        List<String> rules = new ArrayList<>();
        for (int i = 0; i < ways.size(); i++) {
            int table = firstTable + i;
            ways.get(i).to().forEach(to -> routes.add("route add %s dev %s table %s".formatted(to, device, table)));
            ways.get(i).from().forEach(from -> rules.add("pref %s from %s lookup %s".formatted(priority, from, table)));
        }
        rules.forEach(rule -> routes.add("rule add " + rule));
        ip(routes);
        return () -> {
            ip(rules.stream().map(rule -> "rule del " + rule).toList());
            return packetsSent(device);
        };
    }

    private static long packetsSent(String device) throws IOException {
        for (String line : Files.readAllLines(Path.of("/proc/self/net/dev"))) {
            String[] columns = line.strip().split("[: ]+", -1);
            if (columns[0].equals(device)) {
                return Long.parseLong(columns[10]);
            }
        }
        return 0;
    }

    private static void ip(List<String> commands) throws IOException, InterruptedException {
        Tool.IP.run(String.join("\n", commands) + "\n", "-batch", "-");
    }
}
