package dev.tallowpay.client;

import static dev.tallowpay.client.ScriptedGateway.answer;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A JVM reads its hosts file's name only once, so the caller is a process of its own. */
@Timeout(120)
class SeveralAddressesTest {
    @Test
    void aCallFindsTheOneAddressOfANameThatListens(@TempDir Path folder) throws Exception {
        Path hosts = Files.writeString(
                folder.resolve("hosts"), "127.0.0.2 shop.test\n127.0.0.3 shop.test\n127.0.0.1 shop.test\n");
        try (var gateway = new ScriptedGateway(answer(200, "{}"))) {
            Process caller = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Xmx64m",
                            "-Djdk.net.hosts.file=" + hosts,
                            "-cp",
                            System.getProperty("java.class.path"),
                            Caller.class.getName(),
                            "http://shop.test:" + gateway.url().getPort())
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start();

            assertThat(caller.waitFor()).isZero();
            assertThat(gateway.requests).hasSize(1);
        }
    }

    static final class Caller {
        private Caller() {}

        public static void main(String[] args) throws InterruptedException {
            new TallowpayClient(ClientSettings.of(List.of(URI.create(args[0])), () -> "token"))
                    .account()
                    .send();
        }
    }
}
