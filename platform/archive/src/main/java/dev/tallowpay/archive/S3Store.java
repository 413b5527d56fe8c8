package dev.tallowpay.archive;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Objects in a bucket. The server must honour {@code If-None-Match} on a write. Whatever the library throws, also as it is set up,
 * counts as an archive that is down.
 */
final class S3Store implements ObjectStore {
    /** Servers that have no regions expect this one. */
    private static final String USUAL_REGION = "us-east-1";

    private static final String NO_FILE = "/dev/null";
    private static final int CONFLICT = 409;
    private static final int PRECONDITION_FAILED = 412;
    private static final int TRIES_IN_CONFLICT = 4;
    private static final Duration REST_AFTER_CONFLICT = Duration.ofMillis(100);
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(10);
    private static final Duration LONGEST_CALL = Duration.ofMinutes(2);

    /** A restore reads ahead for all groups at once. Connections are made only as they are needed. */
    private static final int MOST_CONNECTIONS = 512;

    interface Call<T> {
        T run() throws IOException;
    }

    /** The library opens one for each attempt, and may leave the last open. */
    private static final class Streams implements Closeable {
        private final Upload contents;
        private InputStream last = InputStream.nullInputStream();

        Streams(Upload contents) {
            this.contents = contents;
        }

        InputStream open() {
            try {
                close();
                last = contents.source().open();
                return last;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void close() throws IOException {
            last.close();
        }
    }

    /** An object's bytes, whose failures name it. */
    private final class Body extends InputStream {
        private final String name;
        private final ResponseInputStream<GetObjectResponse> bytes;
        private boolean ended;

        Body(String name, @Nullable String range) throws IOException {
            this.name = name;
            String key = keyOf(name);
            bytes = call(
                    name,
                    () -> client().getObject(get -> get.bucket(bucket).key(key).range(range)));
        }

        @Override
        public int read() throws IOException {
            return next(bytes::read);
        }

        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            return length == 0 ? 0 : next(() -> bytes.read(into, offset, length));
        }

        private int next(Call<Integer> read) throws IOException {
            try {
                int result = read.run();
                ended = result < 0;
                return result;
            } catch (IOException | RuntimeException e) {
                throw failure(name, e);
            }
        }

        /** The library would read what is left, however much that is. */
        @Override
        public void close() throws IOException {
            call(name, () -> {
                if (ended) {
                    bytes.close();
                } else {
                    bytes.abort();
                }
                return name;
            });
        }
    }

    private final ArchiveLocation location;
    private final String bucket;
    private final String prefix;
    private @Nullable S3Client client;
    private boolean closed;

    /** The prefix is empty, or ends with a slash. */
    S3Store(ArchiveLocation location, String bucket, String prefix) {
        this.location = location;
        this.bucket = bucket;
        this.prefix = prefix;
    }

    private synchronized S3Client client() {
        if (closed) {
            throw new IllegalStateException("its client has been closed");
        }
        if (client == null) {
            // The files in ~/.aws are other programs'. The library parses them even if it is given a
            // defaultProfileFile.
            System.setProperty(ProfileFileSystemSetting.AWS_CONFIG_FILE.property(), NO_FILE);
            System.setProperty(ProfileFileSystemSetting.AWS_SHARED_CREDENTIALS_FILE.property(), NO_FILE);
            // So is AWS_ENDPOINT_URL, which would take Amazon's place.
            System.setProperty(SdkSystemSetting.AWS_IGNORE_CONFIGURED_ENDPOINT_URLS.property(), "true");
            String endpoint = location.endpoint();
            client = S3Client.builder()
                    .region(Region.of(Objects.requireNonNullElse(location.region(), USUAL_REGION)))
                    .endpointOverride(endpoint == null ? null : URI.create(endpoint))
                    .forcePathStyle(endpoint != null)
                    .defaultsMode(DefaultsMode.STANDARD)
                    // The topology says where the archive is, whatever the environment asks of other programs.
                    .fipsEnabled(endpoint == null ? null : false)
                    .dualstackEnabled(endpoint == null ? null : false)
                    // Not every server takes a checksum in a trailer, or the encoding that carries it. All take
                    // Content-MD5.
                    .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                    .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
                    .credentialsProvider(() -> keys(location.credentialsFile()))
                    .httpClientBuilder(Apache5HttpClient.builder()
                            .socketTimeout(LONGEST_SILENCE)
                            .maxConnections(MOST_CONNECTIONS))
                    .overrideConfiguration(
                            calls -> calls.apiCallTimeout(LONGEST_CALL).addExecutionInterceptor(new S3Answers()))
                    .build();
        }
        return client;
    }

    @Override
    public boolean putOnce(String name, Upload contents) throws IOException {
        for (int tries = 1; ; tries++) {
            try {
                return tryToPut(name, contents);
            } catch (IOException e) {
                // Two conditional writes have met. The library does not repeat that, although S3 asks for it.
                if (tries == TRIES_IN_CONFLICT
                        || !(e.getCause() instanceof S3Exception refusal && refusal.statusCode() == CONFLICT)) {
                    throw e;
                }
                LockSupport.parkNanos(REST_AFTER_CONFLICT.multipliedBy(tries).toNanos());
            }
        }
    }

    private boolean tryToPut(String name, Upload contents) throws IOException {
        String key = keyOf(name);
        // It closes the stream.
        String md5 = Md5Utils.md5AsBase64(contents.source().open());
        return call(name, () -> {
            try (Streams streams = new Streams(contents)) {
                client().putObject(
                                put -> put.bucket(bucket)
                                        .key(key)
                                        .ifNoneMatch("*")
                                        .contentMD5(md5),
                                RequestBody.fromContentProvider(
                                        streams::open, contents.bytes(), "application/octet-stream"));
                return true;
            } catch (S3Exception e) {
                if (e.statusCode() == PRECONDITION_FAILED) {
                    return holds(name, contents);
                }
                throw e;
            }
        });
    }

    @Override
    public InputStream get(String name) throws IOException {
        return new Body(name, null);
    }

    @Override
    public byte[] get(String name, long offset, int bytes) throws IOException {
        String range = "bytes=" + offset + "-" + (offset + bytes - 1);
        try (Body body = new Body(name, range)) {
            byte[] read = body.readNBytes(bytes + 1);
            if (read.length != bytes) {
                throw new IOException(urlOf(name) + " did not give " + range);
            }
            return read;
        }
    }

    @Override
    public List<String> list(String folder, String after, int limit) throws IOException {
        String keys = keyOf(folder) + "/";
        return call(folder, () -> new S3Listing(client(), bucket, keys, after).first(limit));
    }

    @Override
    public void delete(String name) throws IOException {
        String key = keyOf(name);
        call(name, () -> client().deleteObject(delete -> delete.bucket(bucket).key(key)));
    }

    @Override
    public synchronized void close() {
        closed = true;
        if (client != null) {
            client.close();
        }
    }

    /** For each request, so that the file may be changed. Throws {@link SdkClientException}. */
    static AwsCredentials keys(@Nullable String file) {
        if (file != null) {
            return read(file);
        }
        try {
            return EnvironmentVariableCredentialsProvider.create().resolveCredentials();
        } catch (SdkClientException e) {
            throw SdkClientException.create(
                    "no credentials: give a credentials_file, or start with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment",
                    e);
        }
    }

    private static AwsCredentials read(String file) {
        try (ProfileCredentialsProvider profile = ProfileCredentialsProvider.builder()
                .profileFile(ProfileFile.builder()
                        .type(ProfileFile.Type.CREDENTIALS)
                        .content(Path.of(file))
                        .build())
                .profileName("default")
                .build()) {
            return profile.resolveCredentials();
        } catch (RuntimeException e) {
            throw SdkClientException.create("cannot read credentials from " + file + ": " + e.getMessage(), e);
        }
    }

    private <T> T call(String name, Call<T> call) throws IOException {
        try {
            return call.run();
        } catch (NoSuchKeyException e) {
            throw new NoSuchFileException(urlOf(name));
        } catch (RuntimeException e) {
            // Not only the library's own: a client that another thread has closed throws those of its pools.
            throw failure(name, e);
        }
    }

    private IOException failure(String name, Exception cause) {
        return new IOException(urlOf(name) + ": " + cause.getMessage(), cause);
    }

    private String keyOf(String name) {
        return prefix + ObjectNames.require(name);
    }

    private String urlOf(String name) {
        return "s3://" + bucket + "/" + prefix + name;
    }
}
