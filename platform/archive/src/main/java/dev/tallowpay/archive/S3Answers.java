package dev.tallowpay.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Optional;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.Abortable;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;

/** Checks the answers that the library parses. It would hold one of any size, and take any page for an empty listing. */
final class S3Answers implements ExecutionInterceptor {
    /** A page of the longest keys that S3 allows has about 1.4 MB. */
    private static final int MOST_BYTES = 2 << 20;

    @Override
    public Optional<InputStream> modifyHttpResponseContent(Context.ModifyHttpResponse call, ExecutionAttributes all) {
        boolean succeeded = call.httpResponse().isSuccessful();
        if (succeeded && call.request() instanceof GetObjectRequest) {
            return call.responseBody();
        }
        Optional<byte[]> body = call.responseBody().map(S3Answers::read);
        if (succeeded
                && call.request() instanceof ListObjectsV2Request
                && body.filter(bytes -> new String(bytes, ISO_8859_1).contains("ListBucketResult"))
                        .isEmpty()) {
            throw SdkClientException.create("the server's answer is no listing");
        }
        return body.map(ByteArrayInputStream::new);
    }

    private static byte[] read(InputStream body) {
        try (body) {
            byte[] bytes = body.readNBytes(MOST_BYTES);
            if (bytes.length == MOST_BYTES) {
                // Closing alone would read the rest.
                ((Abortable) body).abort();
                throw SdkClientException.create("the server's answer has over " + MOST_BYTES + " bytes");
            }
            return bytes;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
