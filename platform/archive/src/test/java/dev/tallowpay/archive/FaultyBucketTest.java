package dev.tallowpay.archive;

import static dev.tallowpay.archive.FakeBucket.answer;
import static dev.tallowpay.archive.FakeBucket.refuse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tallowpay.archive.FakeBucket.PageEnd;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.SdkSystemSetting;

class FaultyBucketTest {
    private static final List<String> NAMES =
            IntStream.range(10, 20).mapToObj(Integer::toString).toList();

    @AutoClose
    private final FakeBucket bucket;

    @AutoClose
    private final ObjectStore store;

    @AutoClose
    private final ObjectStore patient;

    FaultyBucketTest(@TempDir Path dir) throws IOException {
        bucket = new FakeBucket(dir);
        store = bucket.location().open();
        patient = bucket.location().openPatiently();
        for (String name : NAMES) {
            bucket.objects.put("log/" + name, new byte[1]);
            bucket.objects.put("log/0" + name + "/deeper", new byte[1]);
        }
    }

    @Test
    void aWriteThatMeetsAnotherIsRepeatedButNotForEver() throws IOException {
        bucket.fault = call -> bucket.calls.get() == 1 && FakeBucket.refuse(call, 409, "ConditionalRequestConflict");
        assertThat(store.putOnce("new", new byte[1])).isTrue();
        assertThat(bucket.objects).containsKey("new");

        bucket.fault = call -> FakeBucket.refuse(call, 409, "ConditionalRequestConflict");
        assertThatIOException().isThrownBy(() -> store.putOnce("other", new byte[1]));
    }

    @Test
    void theLibraryTakesNoEndpointFromTheEnvironment() throws IOException {
        store.list("log", "", 1);

        assertThat(SdkSystemSetting.AWS_IGNORE_CONFIGURED_ENDPOINT_URLS.getBooleanValue())
                .contains(true);
    }

    @ParameterizedTest
    @EnumSource
    void aListingIsWholeHoweverItsPagesEnd(PageEnd end) throws IOException {
        bucket.pageSize = 3;
        bucket.pageEnd = end;

        assertThat(store.list("log", "", Integer.MAX_VALUE)).isEqualTo(NAMES);
        assertThat(store.list("log", "", 1)).containsExactly("10");
        assertThat(store.list("log", "12", 4)).containsExactly("13", "14", "15", "16");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 13})
    void aServerThatCannotGoOnFailsTheListing(int pageSize) {
        bucket.pageSize = pageSize;
        bucket.pageEnd = PageEnd.NO_TOKEN;
        bucket.ignoresStartAfter = true;

        assertThatIOException()
                .isThrownBy(() -> patient.list("log", "", Integer.MAX_VALUE))
                .withMessageContainingAll("s3://bucket/log/", "ListObjectsV2");
    }

    static Stream<String> wrongListings() {
        String page = "<ListBucketResult>%s</ListBucketResult>";
        String object = "<Contents><Key>%s</Key></Contents>";
        return Stream.of(
                "",
                "<html><body>Sign in to this network</body></html>",
                "<Error><Code>InternalError</Code></Error>",
                "<ListBucketResult>" + object.formatted("log/10"),
                page.formatted("<IsTruncated>true</IsTruncated>"),
                page.formatted("<NextContinuationToken>same</NextContinuationToken>"),
                page.formatted(object.formatted("log/11") + object.formatted("log/10")),
                page.formatted(object.formatted("other/10")),
                page.formatted("<Contents/>"),
                page.formatted("<a>".repeat(100_000) + "</a>".repeat(100_000)));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("wrongListings")
    void aWrongListingIsAnArchiveThatIsDown(String body) {
        bucket.fault = call -> answer(call, 200, body);

        assertThatIOException().isThrownBy(() -> store.list("log", "", Integer.MAX_VALUE));
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 403})
    void anEndlessAnswerIsNotHeld(int status) throws IOException {
        bucket.fault = call -> {
            call.sendResponseHeaders(status, 0);
            while (true) {
                call.getResponseBody().write(new byte[1 << 16]);
            }
        };

        assertThatIOException().isThrownBy(() -> store.list("log", "", 1)).withMessageContaining("answer has over");
        assertThatIOException().isThrownBy(() -> store.get("log/10", 0, 1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"aws.configFile", "aws.sharedCredentialsFile"})
    void anotherProgramsSettingsAreNotRead(String property, @TempDir Path home) throws IOException {
        Path file = Files.writeString(home.resolve("config"), "[default]\n  output = json\n");
        System.setProperty(property, file.toString());
        try (ObjectStore fresh = bucket.location().open()) {
            assertThat(fresh.list("log", "", 1)).containsExactly("10");
        } finally {
            System.clearProperty(property);
        }
    }

    @Test
    void aClientThatCannotBeMadeIsAnArchiveThatIsDown() {
        var location = new ArchiveLocation("s3://bucket", null, "http://[:::]", null);

        assertThat(location.fault()).isPresent();
        try (ObjectStore broken = location.open()) {
            assertThatIOException().isThrownBy(() -> broken.list("log", "", 1));
            assertThatIOException().isThrownBy(() -> broken.get("log/10"));
            assertThatIOException().isThrownBy(() -> broken.putOnce("log/10", new byte[1]));
        }
    }

    @Test
    void aBrokenDownloadNamesItsObjectAndAPatientOneGoesOn() throws IOException {
        byte[] object = new byte[100_000];
        new Random(1).nextBytes(object);
        bucket.objects.put("big", object);
        AtomicInteger breaks = new AtomicInteger(3);
        bucket.fault = call -> {
            if (breaks.decrementAndGet() < 0) {
                return false;
            }
            call.sendResponseHeaders(200, object.length);
            call.getResponseBody().write(object, 0, 20_000 + 20_000 * breaks.get());
            call.getResponseBody().flush();
            throw new IOException("this closes the connection");
        };

        try (InputStream broken = store.get("big")) {
            assertThatIOException().isThrownBy(broken::readAllBytes).withMessageContaining("s3://bucket/big");
        }
        try (InputStream whole = patient.get("big")) {
            assertThat(Arrays.mismatch(whole.readAllBytes(), object)).isEqualTo(-1);
        }
        assertThat(breaks).hasNegativeValue();
    }

    @Test
    void aPatientReaderRidesOutThrottling() throws IOException {
        bucket.fault = call -> bucket.calls.get() <= 4 && refuse(call, 503, "SlowDown");

        assertThat(patient.list("log", "", 1)).containsExactly("10");
    }

    @Test
    void patienceEndsAndIsNotSpentOnARefusal() {
        assertThatIOException().isThrownBy(() -> patient.get("missing")).isInstanceOf(NoSuchFileException.class);
        bucket.fault = call -> refuse(call, 403, "AccessDenied");
        assertThatIOException().isThrownBy(() -> patient.get("log/10")).withMessageContaining("AccessDenied");
        assertThat(bucket.calls).hasValue(2);

        bucket.fault = call -> refuse(call, 500, "InternalError");
        assertThatIOException()
                .isThrownBy(() -> new PatientBucket(store, Duration.ofMillis(1)).get("log/10"))
                .withMessageContainingAll("s3://bucket/log/10", "InternalError");
    }
}
