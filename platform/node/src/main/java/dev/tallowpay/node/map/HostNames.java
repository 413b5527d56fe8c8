package dev.tallowpay.node.map;

import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * Resolves each host's name once, so that a peer stays the same from one roster to the next. A lost machine may take its
 * name with it. That host counts as unreachable, and its name is tried again on a thread of its own, since DNS may be slow.
 */
final class HostNames {
    private static final Logger LOG = System.getLogger(HostNames.class.getName());

    interface Resolver {
        InetAddress resolve(String name) throws UnknownHostException;
    }

    private final Resolver resolver;
    private final Duration retry;
    private final Map<String, InetAddress> resolved = new ConcurrentHashMap<>();
    private final Set<String> missing = ConcurrentHashMap.newKeySet();
    private volatile Runnable onFound = () -> {};

    HostNames(Resolver resolver, Duration retry) {
        this.resolver = resolver;
        this.retry = retry;
    }

    /** The listener runs when a name that was missing has resolved. */
    void onFound(Runnable listener) {
        onFound = listener;
    }

    /** Looks up the names that are new, and gives up on missing ones that are not among these. */
    Map<String, InetAddress> resolve(Set<String> names) {
        missing.retainAll(names);
        for (String name : names) {
            if (!missing.contains(name)
                    && !resolved.containsKey(name)
                    && lookUp(name).isEmpty()) {
                LOG.log(Level.WARNING, "{0} cannot be resolved; its nodes count as down until it can", name);
                missing.add(name);
                Thread.ofPlatform().name("names").daemon().start(() -> search(name));
            }
        }
        return Map.copyOf(resolved);
    }

    List<String> missing() {
        return missing.stream().sorted().toList();
    }

    static InetSocketAddress at(Map<String, InetAddress> addresses, String name, int port) {
        InetAddress address = addresses.get(name);
        return address == null ? InetSocketAddress.createUnresolved(name, port) : new InetSocketAddress(address, port);
    }

    private void search(String name) {
        while (missing.contains(name)) {
            LockSupport.parkNanos(retry.toNanos());
            if (lookUp(name).isPresent()) {
                missing.remove(name);
                onFound.run();
            }
        }
    }

    private Optional<InetAddress> lookUp(String name) {
        try {
            InetAddress address = resolver.resolve(name);
            resolved.putIfAbsent(name, address);
            return Optional.of(address);
        } catch (UnknownHostException e) {
            return Optional.empty();
        }
    }
}
