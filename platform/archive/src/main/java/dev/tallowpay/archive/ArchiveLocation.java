package dev.tallowpay.archive;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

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
    private static final Pattern S3_URL = Pattern.compile("s3://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])(?:/(.+?))??/?");

    /** Servers that have no regions expect this one. */
    private static final String USUAL_REGION = "us-east-1";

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

    public boolean isFolder() {
        return url.startsWith("/");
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
        return new S3Store(
                s3.group(1),
                s3.group(2) == null ? "" : s3.group(2) + "/",
                region == null ? USUAL_REGION : region,
                endpoint == null ? null : URI.create(endpoint),
                credentialsFile == null ? null : Path.of(credentialsFile));
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
