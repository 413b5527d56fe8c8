package dev.tallowpay.archive;

import java.io.Closeable;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/** Objects in a bucket. The server must honour {@code If-None-Match} on a write. */
final class S3Store implements ObjectStore {
    private static final int PRECONDITION_FAILED = 412;
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(10);
    private static final Duration LONGEST_CALL = Duration.ofMinutes(2);

    private interface Call<T> {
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

    private final S3Client client;
    private final String bucket;
    private final String prefix;

    /** The prefix is empty, or ends with a slash. */
    S3Store(String bucket, String prefix, String region, @Nullable URI endpoint, @Nullable Path credentialsFile) {
        this.bucket = bucket;
        this.prefix = prefix;
        client = S3Client.builder()
                .region(Region.of(region))
                .endpointOverride(endpoint)
                .forcePathStyle(endpoint != null)
                .defaultsMode(DefaultsMode.STANDARD)
                // Not every server takes a checksum in a trailer, or the encoding that carries it. All take
                // Content-MD5.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
                .credentialsProvider(
                        credentialsFile == null
                                ? EnvironmentVariableCredentialsProvider.create()
                                : () -> read(credentialsFile))
                .httpClientBuilder(Apache5HttpClient.builder().socketTimeout(LONGEST_SILENCE))
                .overrideConfiguration(calls -> calls.apiCallTimeout(LONGEST_CALL))
                .build();
    }

    @Override
    public boolean putOnce(String name, Upload contents) throws IOException {
        // It closes the stream.
        String md5 = Md5Utils.md5AsBase64(contents.source().open());
        return call(name, () -> {
            try (Streams streams = new Streams(contents)) {
                client.putObject(
                        put -> put.bucket(bucket)
                                .key(keyOf(name))
                                .ifNoneMatch("*")
                                .contentMD5(md5),
                        RequestBody.fromContentProvider(streams::open, contents.bytes(), "application/octet-stream"));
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
        InputStream body =
                call(name, () -> client.getObject(get -> get.bucket(bucket).key(keyOf(name))));
        return new FilterInputStream(body) {
            @Override
            public int read() throws IOException {
                return call(name, body::read);
            }

            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                return call(name, () -> body.read(bytes, offset, length));
            }
        };
    }

    @Override
    public byte[] get(String name, long offset, int bytes) throws IOException {
        String range = "bytes=" + offset + "-" + (offset + bytes - 1);
        return call(name, () -> {
            try (ResponseInputStream<GetObjectResponse> body =
                    client.getObject(get -> get.bucket(bucket).key(keyOf(name)).range(range))) {
                byte[] read = body.readNBytes(bytes + 1);
                if (read.length != bytes) {
                    body.abort();
                    throw new IOException(urlOf(name) + " did not give " + range);
                }
                return read;
            }
        });
    }

    @Override
    public List<String> list(String folder, String after, int limit) throws IOException {
        String keys = keyOf(folder) + "/";
        return call(
                folder,
                () -> client
                        .listObjectsV2Paginator(list -> list.bucket(bucket)
                                .prefix(keys)
                                .delimiter("/")
                                .startAfter(after.isEmpty() ? null : keys + after)
                                .maxKeys(Math.min(limit, 1000)))
                        .contents()
                        .stream()
                        .map(object -> object.key().substring(keys.length()))
                        .filter(ObjectNames::isOne)
                        .limit(limit)
                        .toList());
    }

    @Override
    public void delete(String name) throws IOException {
        call(name, () -> client.deleteObject(delete -> delete.bucket(bucket).key(keyOf(name))));
    }

    @Override
    public void close() {
        client.close();
    }

    /** For each request, so that the file may be changed. */
    private static AwsCredentials read(Path file) {
        try (ProfileCredentialsProvider profile = ProfileCredentialsProvider.builder()
                .profileFile(ProfileFile.builder()
                        .type(ProfileFile.Type.CREDENTIALS)
                        .content(file)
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
        } catch (IllegalArgumentException badName) {
            throw badName;
        } catch (RuntimeException e) {
            // Not only the library's own: a client that another thread has closed throws those of its pools.
            throw new IOException(urlOf(name) + ": " + e.getMessage(), e);
        }
    }

    private String keyOf(String name) {
        return prefix + ObjectNames.require(name);
    }

    private String urlOf(String name) {
        return "s3://" + bucket + "/" + prefix + name;
    }
}
