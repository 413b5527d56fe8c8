package dev.tallowpay.archive;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkServiceException;

/**
 * A bucket for a long job that should outlast throttling and broken connections. Objects never change, so every call may be
 * repeated, and a download goes on where it broke. A refusal fails at once, and so does a server that has never answered.
 */
final class PatientBucket implements ObjectStore {
    private static final long FIRST_PAUSE_MS = 100;
    private static final long LONGEST_PAUSE_MS = 4_000;
    private static final int REQUEST_TIMEOUT = 408;
    private static final int FIRST_SERVER_ERROR = 500;

    private final ObjectStore bucket;
    private final Duration patience;
    private volatile boolean answered;

    /** @param patience for how long one step may keep failing */
    PatientBucket(ObjectStore bucket, Duration patience) {
        this.bucket = bucket;
        this.patience = patience;
    }

    private final class Download extends InputStream {
        private final String name;
        private @Nullable InputStream body;
        private long position;

        Download(String name) throws IOException {
            this.name = name;
            body = persist(() -> bucket.get(name));
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            int read = persist(() -> {
                try {
                    if (body == null) {
                        body = bucket.get(name);
                        body.skipNBytes(position);
                    }
                    return body.read(bytes, offset, length);
                } catch (IOException e) {
                    close();
                    throw e;
                }
            });
            position += Math.max(0, read);
            return read;
        }

        @Override
        public void close() throws IOException {
            InputStream open = body;
            body = null;
            if (open != null) {
                open.close();
            }
        }
    }

    @Override
    public boolean putOnce(String name, Upload contents) throws IOException {
        return persist(() -> bucket.putOnce(name, contents));
    }

    @Override
    public InputStream get(String name) throws IOException {
        return new Download(name);
    }

    @Override
    public byte[] get(String name, long offset, int bytes) throws IOException {
        return persist(() -> bucket.get(name, offset, bytes));
    }

    @Override
    public List<String> list(String folder, String after, int limit) throws IOException {
        return persist(() -> bucket.list(folder, after, limit));
    }

    @Override
    public void delete(String name) throws IOException {
        persist(() -> {
            bucket.delete(name);
            return name;
        });
    }

    @Override
    public void close() {
        bucket.close();
    }

    private <T> T persist(S3Store.Call<T> call) throws IOException {
        long began = System.nanoTime();
        for (long pauseMs = FIRST_PAUSE_MS; ; pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS)) {
            try {
                T result = call.run();
                answered = true;
                return result;
            } catch (IOException e) {
                if (!mayPass(e) || System.nanoTime() - began > patience.toNanos()) {
                    throw e;
                }
            }
            try {
                Thread.sleep(ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while waiting for the archive");
            }
        }
    }

    /** A failure without a cause is the store's own verdict on an answer, such as that the object is missing. */
    private boolean mayPass(IOException failure) {
        if (failure.getCause() instanceof SdkServiceException refusal) {
            return refusal.isThrottlingException()
                    || refusal.statusCode() == REQUEST_TIMEOUT
                    || refusal.statusCode() >= FIRST_SERVER_ERROR;
        }
        return answered && failure.getCause() != null;
    }
}
