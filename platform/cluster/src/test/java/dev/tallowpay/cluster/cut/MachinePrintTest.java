package dev.tallowpay.cluster.cut;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachinePrintTest {
    @TempDir
    Path dir;

    @Test
    void aCloneDiffersByItsIdOrByItsCards() throws IOException {
        String original = MachinePrint.of(machine("1", "eth0", "00:00:5e:00:53:01"));

        assertThat(MachinePrint.of(machine("2", "eth0", "00:00:5e:00:53:01"))).isNotEqualTo(original);
        assertThat(MachinePrint.of(machine("1", "eth0", "00:00:5e:00:53:02"))).isNotEqualTo(original);
    }

    @Test
    void aRenamedCardAndANewBridgeChangeNothing() throws IOException {
        Path booted = machine("1", "ens3", "00:00:5e:00:53:01");
        Files.writeString(
                Files.createDirectories(booted.resolve("sys/class/net/br0")).resolve("address"), "00:00:5e:00:53:09");

        assertThat(MachinePrint.of(booted)).isEqualTo(MachinePrint.of(machine("1", "eth0", "00:00:5e:00:53:01")));
    }

    @Test
    void norDoesABoot() throws IOException {
        Path root = machine("1", "eth0", "00:00:5e:00:53:01");
        Path bootId =
                Files.createDirectories(root.resolve("proc/sys/kernel/random")).resolve("boot_id");
        Files.writeString(bootId, "first");
        String before = MachinePrint.of(root);

        Files.writeString(bootId, "second");

        assertThat(MachinePrint.of(root)).isEqualTo(before);
    }

    private Path machine(String id, String card, String address) throws IOException {
        Path root = Files.createTempDirectory(dir, "root");
        Files.writeString(Files.createDirectory(root.resolve("etc")).resolve("machine-id"), id);
        Path link = root.resolve("sys/class/net").resolve(card);
        Files.createDirectories(link.resolve("device"));
        Files.writeString(link.resolve("address"), address);
        return root;
    }
}
