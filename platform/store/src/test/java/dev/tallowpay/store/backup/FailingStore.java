package dev.tallowpay.store.backup;

import dev.tallowpay.archive.ObjectStore;
import dev.tallowpay.archive.Upload;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.BooleanSupplier;

/** A call may fail before its effect or after it, which is also what a kill at that moment leaves. */
record FailingStore(ObjectStore store, BooleanSupplier fails) implements ObjectStore {
    private interface Call<T> {
        T run() throws IOException;
    }

    @Override
    public boolean putOnce(String name, Upload contents) throws IOException {
        return call(() -> store.putOnce(name, contents));
    }

    @Override
    public InputStream get(String name) throws IOException {
        mayFail();
        return store.get(name);
    }

    @Override
    public byte[] get(String name, long offset, int bytes) throws IOException {
        return call(() -> store.get(name, offset, bytes));
    }

    @Override
    public List<String> list(String folder, String after, int limit) throws IOException {
        return call(() -> store.list(folder, after, limit));
    }

    @Override
    public void delete(String name) throws IOException {
        mayFail();
        store.delete(name);
        mayFail();
    }

    @Override
    public void close() {}

    private <T> T call(Call<T> call) throws IOException {
        mayFail();
        T result = call.run();
        mayFail();
        return result;
    }

    private void mayFail() throws IOException {
        if (fails.getAsBoolean()) {
            throw new IOException("injected");
        }
    }
}
