package dev.tallowpay.archive;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkClientException;

/**
 * Where an archive is. The constructor throws {@link IllegalArgumentException}, with a message for the operator.
 *
 * @param url a folder's absolute path, or {@code s3://BUCKET} with an optional {@code /PREFIX}
 * @param endpoint of a server other than Amazon's
 * @param credentialsFile in the form of {@code ~/.aws/credentials}. Without it they come from the environment
 */
public record ArchiveLocation(
        String url,
        @Nullable String region,
        @Nullable String endpoint,
        @Nullable String credentialsFile) {
    /** So many {@link #words} it has. */
    public static final int WORDS = 4;

    private static final Pattern S3_URL = Pattern.compile("s3://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])(?:/(.+?))??/?");

    /** Longer than a bucket takes to make room for more requests, or a router to restart. */
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private static final int HIGHEST_PORT = 65_535;

    public ArchiveLocation {
        Matcher s3 = S3_URL.matcher(url);
        if (url.startsWith("/")) {
            require(
                    region == null && endpoint == null && credentialsFile == null,
                    "a folder takes no region, endpoint or credentials_file");
        } else {
            require(s3.matches(), "the url must be a folder's absolute path, or s3://BUCKET/PREFIX");
            require(
                    s3.group(2) == null || ObjectNames.isOne(s3.group(2)),
                    "the url's prefix may have only letters, digits, dots, dashes, underscores and single slashes");
            require(
                    !s3.group(1).endsWith("--x-s3"),
                    "a directory bucket lists its objects in no order; use a general purpose bucket");
            require(region != null || endpoint != null, "a bucket needs its region, or its server's endpoint");
            require(region == null || region.matches("[\\w-]+"), "the region must be a name such as eu-west-1");
            require(
                    endpoint == null || endpoint.matches("https?://([a-zA-Z0-9.-]+|\\[[0-9a-fA-F:]+])(:\\d{1,5})?/?"),
                    "the endpoint must be such as https://s3.example.com:9000");
            require(
                    credentialsFile == null || credentialsFile.startsWith("/"),
                    "the credentials_file must be an absolute path");
        }
    }

    public static ArchiveLocation of(Path folder) {
        return new ArchiveLocation(folder.toAbsolutePath().toString(), null, null, null);
    }

    /** Of its {@link #words}. */
    public static ArchiveLocation ofWords(List<String> words) {
        require(words.size() == WORDS, "an archive's location has " + WORDS + " parts");
        return new ArchiveLocation(words.get(0), given(words.get(1)), given(words.get(2)), given(words.get(3)));
    }

    /** Its parts, with an empty word for each that it lacks. */
    public List<String> words() {
        return Stream.of(url, region, endpoint, credentialsFile)
                .map(word -> Objects.requireNonNullElse(word, ""))
                .toList();
    }

    /** The same for locations that differ only in region, credentials or spare slashes. It asks nothing of the archive. */
    public String placeName() {
        return (Objects.requireNonNullElse(endpoint, "") + "/" + url + "/").replaceAll("/+", "/");
    }

    public boolean isFolder() {
        return url.startsWith("/");
    }

    /** Whether this process can name the folder. That depends on its locale. */
    public boolean hasValidPath() {
        try {
            return Path.of(url).isAbsolute();
        } catch (InvalidPathException e) {
            return false;
        }
    }

    /** Whatever their credentials, and whichever links lead to a folder. */
    public boolean isSamePlace(ArchiveLocation other) {
        if (isFolder() && other.isFolder()) {
            try {
                return Files.isSameFile(Path.of(url), Path.of(other.url));
            } catch (IOException notMountedHere) {
                // Only the names can tell.
            }
        }
        return Path.of(url).normalize().equals(Path.of(other.url).normalize())
                && Objects.equals(endpoint, other.endpoint);
    }

    /** It asks nothing of the archive yet. */
    public ObjectStore open() {
        Matcher s3 = S3_URL.matcher(url);
        if (!s3.matches()) {
            return new FolderStore(Path.of(url));
        }
        return new S3Store(this, s3.group(1), s3.group(2) == null ? "" : s3.group(2) + "/");
    }

    /** The same, for a command that reads much, and should ride out a bucket's passing faults. */
    public ObjectStore openPatiently() {
        return isFolder() ? open() : new PatientBucket(open(), PATIENCE);
    }

    /** Why nobody could use it. The constructor lets these pass, since a cluster that has been given one must still run. */
    public Optional<String> fault() {
        try {
            if (isFolder()) {
                return Optional.of(url + " is a file, and no folder").filter(_ -> Files.isRegularFile(Path.of(url)));
            }
            int port = endpoint == null
                    ? -1
                    : new URI(endpoint).parseServerAuthority().getPort();
            return Optional.of("the endpoint's port must be from 1 to " + HIGHEST_PORT)
                    .filter(_ -> port == 0 || port > HIGHEST_PORT);
        } catch (InvalidPathException | URISyntaxException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** Why this process has no credentials for it. It asks nothing of the archive. */
    public Optional<String> missingKeys() {
        try {
            if (!isFolder()) {
                S3Store.keys(credentialsFile);
            }
            return Optional.empty();
        } catch (SdkClientException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    private static @Nullable String given(String word) {
        return word.isEmpty() ? null : word;
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
