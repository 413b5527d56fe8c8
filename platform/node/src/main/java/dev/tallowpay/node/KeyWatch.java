package dev.tallowpay.node;

import dev.tallowpay.files.RotatingKey;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The keys that a node accepts, kept in step with their files. A rotation always keeps one key while it changes another,
 * so files that have none in common with what is held are a mistake, which a running node does not follow,
 * unless it has slept through a rotation.
 */
final class KeyWatch implements Supplier<List<byte[]>> {
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final System.Logger LOG = System.getLogger(KeyWatch.class.getName());

    /** What is held, but for a next key that is withheld. */
    private record Offered(List<byte[]> keys, KeyPrints prints) {}

    private final RotatingKey files;
    private final Supplier<List<String>> replaced;
    private List<byte[]> keys;
    private volatile KeyPrints prints;
    private volatile Offered offered;
    private String withheld = "";
    private String disowned = "";
    private String complaint = "";

    /** @param replaced gives the fingerprints of the keys that rotations have replaced */
    KeyWatch(RotatingKey files, Supplier<List<String>> replaced) throws IOException {
        this.replaced = replaced;
        this.files = files;
        this.keys = files.accepted();
        this.prints = KeyPrints.of(files, keys);
        this.offered = new Offered(keys, prints);
        if (keys.size() > 1) {
            files.sync();
        }
    }

    /** The same list until the keys change. */
    @Override
    public List<byte[]> get() {
        return offered.keys();
    }

    KeyPrints prints() {
        return offered.prints();
    }

    /** With a next key that is withheld. */
    KeyPrints held() {
        return prints;
    }

    boolean withholds() {
        return !offered.prints().equals(prints);
    }

    /** Does not accept the key with this fingerprint while it is only the next one. An empty fingerprint ends that. */
    synchronized void withhold(String fingerprint) {
        if (!fingerprint.isEmpty() && !fingerprint.equals(withheld)) {
            LOG.log(Level.WARNING, "other hosts have retired the key {0}; delete {1}", fingerprint, files.next());
        }
        withheld = fingerprint;
        offer();
    }

    private void offer() {
        Offered next = new Offered(keys, prints);
        if (!withheld.isEmpty() && withheld.equals(prints.next())) {
            next = new Offered(
                    keys.stream()
                            .filter(key -> !RotatingKey.fingerprint(key).equals(withheld))
                            .toList(),
                    prints.without(withheld));
        }
        offered = next.keys().equals(offered.keys()) ? new Offered(offered.keys(), next.prints()) : next;
    }

    /** The listener hears of new keys before {@link #get} shows them. */
    void follow(ScheduledExecutorService thread, Consumer<List<byte[]>> changed) {
        var _ = thread.scheduleWithFixedDelay(
                () -> reload(changed), PERIOD.toMillis(), PERIOD.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Stops accepting the key with this fingerprint, for as long as the files have it. The listener does not hear of it. */
    synchronized void disown(String fingerprint) {
        LOG.log(Level.WARNING, "another host has retired the key {0}; retire it on this host too", fingerprint);
        disowned = fingerprint;
        keys = owned(keys);
        prints = prints.without(fingerprint);
        offer();
    }

    private List<byte[]> owned(List<byte[]> all) {
        if (disowned.isEmpty()) {
            return all;
        }
        List<byte[]> owned = all.stream()
                .filter(key -> !RotatingKey.fingerprint(key).equals(disowned))
                .toList();
        disowned = owned.size() < all.size() ? disowned : "";
        return owned;
    }

    synchronized void reload(Consumer<List<byte[]>> changed) {
        try {
            List<byte[]> found = owned(files.accepted());
            int kept = countHeld(found);
            if (kept == 0 && !replaced.get().contains(prints.current())) {
                throw new IOException(files.current() + " was replaced, not rotated");
            }
            boolean same = kept == found.size() && kept == keys.size();
            // Several keys may change their parts and stay the same set.
            KeyPrints next = same && kept == 1 ? prints : KeyPrints.of(files, found);
            if (kept < found.size()) {
                files.sync();
            }
            if (!same) {
                changed.accept(found);
                keys = found;
                LOG.log(Level.INFO, "{0}: accepting {1}", files.current().getFileName(), next.accepted());
            }
            prints = next;
            offer();
            complaint = "";
        } catch (IOException e) {
            if (!complaint.equals(e.toString())) {
                complaint = e.toString();
                LOG.log(Level.WARNING, "keeping the keys in use: {0}", e.getMessage());
            }
        }
    }

    /** It runs too seldom to be compiled, and on every node, so it is kept plain. */
    private int countHeld(List<byte[]> found) {
        int count = 0;
        for (byte[] key : found) {
            for (byte[] held : keys) {
                count += Arrays.equals(key, held) ? 1 : 0;
            }
        }
        return count;
    }
}
