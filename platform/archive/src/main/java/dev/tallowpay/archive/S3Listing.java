package dev.tallowpay.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * One listing of a folder in a bucket. A name that it left out would pass for an object that was never written, so it does not
 * take the server's word for the end: it reads on until a page is empty, and fails if the server does not go forward.
 */
final class S3Listing {
    private static final int PAGE = 1000;

    /** Far more than any folder has for a store that fits this heap. */
    private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 4;

    private static final int BYTES_BESIDE_A_NAME = 64;

    /** A bucket with versions may give empty pages where many objects were deleted. */
    private static final int MOST_PAGES = 100_000;

    /** It sorts after all that an object's name may have. */
    private static final String PAST_A_FOLDER = "~";

    private final S3Client client;
    private final String bucket;
    private final String folder;
    private final List<String> names = new ArrayList<>();
    private String lastName;
    private long bytes;

    /** The folder ends with a slash. */
    S3Listing(S3Client client, String bucket, String folder, String after) {
        this.client = client;
        this.bucket = bucket;
        this.folder = folder;
        lastName = after;
    }

    List<String> first(int limit) throws IOException {
        String from = lastName.isEmpty() ? "" : folder + lastName;
        String token = null;
        // Subfolders count against a page's size, so only the first page is small.
        for (int pages = 0; pages < MOST_PAGES; pages++) {
            ListObjectsV2Response page = page(from, token, pages == 0 ? Math.min(limit, PAGE) : PAGE);
            for (S3Object object : page.contents()) {
                take(object.key());
            }
            if (names.size() >= limit) {
                return List.copyOf(names.subList(0, limit));
            }
            String reached = endOf(page);
            String next = page.nextContinuationToken();
            if (next != null && !next.isEmpty()) {
                require(!next.equals(token), "repeats a page");
                token = next;
            } else if (reached.compareTo(from) > 0) {
                token = null;
            } else {
                require(!Boolean.TRUE.equals(page.isTruncated()), "is cut short, and does not go on");
                return List.copyOf(names);
            }
            from = reached.compareTo(from) > 0 ? reached : from;
        }
        throw wrong("does not end");
    }

    private ListObjectsV2Response page(String from, @Nullable String token, int size) {
        return client.listObjectsV2(list -> list.bucket(bucket)
                .prefix(folder)
                .delimiter("/")
                .startAfter(token != null || from.isEmpty() ? null : from)
                .continuationToken(token)
                .maxKeys(size));
    }

    private void take(String key) throws IOException {
        require(key.startsWith(folder), "has another folder's objects");
        String name = key.substring(folder.length());
        require(!name.contains("/"), "has its subfolders' objects");
        if (ObjectNames.isOne(name)) {
            require(name.compareTo(lastName) > 0, "repeats names, or is out of order");
            bytes += BYTES_BESIDE_A_NAME + name.length();
            require(bytes <= MOST_BYTES, "is too long for this heap");
            names.add(name);
            lastName = name;
        }
    }

    private static String endOf(ListObjectsV2Response page) {
        return Stream.concat(
                        page.contents().stream().map(S3Object::key),
                        page.commonPrefixes().stream().map(subfolder -> subfolder.prefix() + PAST_A_FOLDER))
                .max(Comparator.naturalOrder())
                .orElse("");
    }

    private void require(boolean holds, String otherwise) throws IOException {
        if (!holds) {
            throw wrong(otherwise);
        }
    }

    private IOException wrong(String fault) {
        return new IOException("the listing of s3://%s/%s %s, after %s names. The server must support ListObjectsV2"
                .formatted(bucket, folder, fault, names.size()));
    }
}
