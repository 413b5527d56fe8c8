package dev.tallowpay.cli;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.cluster.cut.ArchiveCut;
import dev.tallowpay.cluster.error.InputException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** What {@code restore} needs to know if it reads an archive. */
final class ArchiveOptions {
    @Option(
            names = "--to",
            paramLabel = "TIME",
            description = "Restores an archive to this time, such as 2027-01-31T14:05:00Z. By default its latest cut.")
    private Optional<String> to = Optional.empty();

    @Option(names = "--cluster", paramLabel = "ID", description = "Which cluster, if several share the archive.")
    private Optional<String> cluster = Optional.empty();

    /** Saves the time and the disks for all history. Off, since the old cluster's objects must then be kept for good. Use it where history outgrows a disk; see journal/continuous-backup.md. */
    @Option(
            names = "--leave-history",
            description = "Fetches no archived history. The new cluster then needs the old one's segments for good.")
    private boolean leaveHistory;

    @Option(names = "--region", paramLabel = "NAME", description = "The bucket's region.")
    private Optional<String> region = Optional.empty();

    @Option(names = "--endpoint", paramLabel = "URL", description = "An S3 server other than Amazon's.")
    private Optional<String> endpoint = Optional.empty();

    @Option(
            names = "--credentials-file",
            paramLabel = "FILE",
            description = "In the form of ~/.aws/credentials. By default the environment has them.")
    private Optional<Path> credentials = Optional.empty();

    /** None if it names a folder that is no archive. */
    Optional<ArchiveLocation> locate(String from) throws IOException {
        boolean isUrl = LocalPath.isUrl(from);
        if (isUrl && !from.startsWith("s3://")) {
            throw new InputException(
                    "'%s' is a URL, but not of S3. Give a folder, or s3://BUCKET/PREFIX".formatted(from));
        }
        if (!isUrl && !ArchiveCut.isIn(Path.of(from))) {
            if (leaveHistory
                    || Stream.of(to, cluster, region, endpoint, credentials).anyMatch(Optional::isPresent)) {
                throw new InputException(from + " is no archive with a continuous backup, which these options need");
            }
            return Optional.empty();
        }
        try {
            return Optional.of(new ArchiveLocation(
                    isUrl ? from : Path.of(from).toAbsolutePath().toString(),
                    region.orElse(null),
                    endpoint.orElse(null),
                    credentials.map(file -> file.toAbsolutePath().toString()).orElse(null)));
        } catch (IllegalArgumentException e) {
            throw new InputException("--from: " + e.getMessage() + "; see 'restore --help'");
        }
    }

    ArchiveCut open(ArchiveLocation location) throws IOException {
        return ArchiveCut.open(location, cluster, to.map(ArchiveOptions::timeOf), leaveHistory);
    }

    private static Instant timeOf(String text) {
        try {
            return OffsetDateTime.parse(text.strip().replace(' ', 'T').replace(',', '.'))
                    .toInstant();
        } catch (DateTimeParseException e) {
            throw new InputException(
                    "--to needs a date, a time and a zone, such as 2027-01-31T14:05:00Z or 2027-01-31T15:05+01:00");
        }
    }
}
