package dev.tallowpay.store.cold;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Takes what was fetched to the applying thread. A key's value must never change, so nothing here can be stale. It keeps
 * two generations, so a value stays until at least a generation's bytes have been put after it. Any thread may use it.
 */
public final class FetchCache<K, V> {
    private record Generations<K, V>(Map<K, V> young, Map<K, V> old) {}

    private final long generationBytes;
    private volatile Generations<K, V> generations = new Generations<>(new ConcurrentHashMap<>(), Map.of());
    private long youngBytes;

    public FetchCache(long generationBytes) {
        this.generationBytes = generationBytes;
    }

    public @Nullable V get(K key) {
        Generations<K, V> now = generations;
        V value = now.young().get(key);
        return value == null ? now.old().get(key) : value;
    }

    /** The key and the value take about so many bytes of heap. */
    public synchronized void put(K key, V value, int bytes) {
        if (youngBytes >= generationBytes) {
            generations = new Generations<>(new ConcurrentHashMap<>(), generations.young());
            youngBytes = 0;
        }
        youngBytes += bytes;
        generations.young().put(key, value);
    }
}
