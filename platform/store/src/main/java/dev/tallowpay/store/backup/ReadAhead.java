package dev.tallowpay.store.backup;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;

/**
 * Gives an archive's objects in order, and fetches many at once. Their sizes are not known beforehand, so each fetch takes a share
 * of the process's room that follows the latest sizes. One that outgrows its share, or finds no room, is read when its turn comes.
 * Use it from one thread.
 */
final class ReadAhead<N> implements AutoCloseable {
    /** At 50 ms a call, a day's log of 43,200 objects then takes 34 s. */
    private static final int MOST_AT_ONCE = 64;

    private static final int LEAST_SHARE_BYTES = 16 << 10;

    /** For all groups together. A download needs twice its size for a moment. */
    private static final Semaphore ROOM =
            new Semaphore((int) Math.min(512 << 20, Runtime.getRuntime().maxMemory() / 16));

    interface Source<N> {
        /** None if it has more bytes than that. Any thread may call. */
        Optional<byte[]> read(N name, int mostBytes) throws IOException;
    }

    private record Fetch<N>(N name, int share, Future<Optional<byte[]>> bytes) {}

    private final Iterator<N> names;
    private final Source<N> source;
    private final Semaphore room;
    private final Queue<Fetch<N>> fetches = new ArrayDeque<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private int share = LEAST_SHARE_BYTES;

    /** It starts small, since many readers want only the first few. */
    private int atOnce = 1;

    ReadAhead(List<N> names, Source<N> source) {
        this(names, source, ROOM);
    }

    /** @param room has a permit for each byte */
    ReadAhead(List<N> names, Source<N> source, Semaphore room) {
        this.names = names.iterator();
        this.source = source;
        this.room = room;
    }

    /** Each call is for the next name, also after a failure. */
    byte[] next() throws IOException {
        Fetch<N> fetch = fetches.poll();
        try {
            N name = fetch == null ? names.next() : fetch.name();
            fetchMore();
            Optional<byte[]> fetched = fetch == null ? Optional.empty() : await(fetch);
            byte[] bytes = fetched.isPresent()
                    ? fetched.get()
                    : source.read(name, Integer.MAX_VALUE).orElseThrow();
            share = Math.clamp(Math.max(2L * bytes.length, share - share / 16), LEAST_SHARE_BYTES, Integer.MAX_VALUE);
            atOnce = Math.min(2 * atOnce, MOST_AT_ONCE);
            return bytes;
        } finally {
            room.release(fetch == null ? 0 : fetch.share());
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
        while (!fetches.isEmpty()) {
            room.release(fetches.remove().share());
        }
    }

    private void fetchMore() {
        while (names.hasNext() && fetches.size() < atOnce && room.tryAcquire(share)) {
            N name = names.next();
            int mostBytes = share;
            fetches.add(new Fetch<>(name, mostBytes, threads.submit(() -> source.read(name, mostBytes))));
        }
    }

    private Optional<byte[]> await(Fetch<N> fetch) throws IOException {
        try {
            return fetch.bytes().get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while reading the archive");
        }
    }
}
