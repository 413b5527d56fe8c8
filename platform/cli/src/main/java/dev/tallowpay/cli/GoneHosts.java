package dev.tallowpay.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Option;

/** The {@code --without} option of the commands that change the map. */
final class GoneHosts {
    @Option(
            names = "--without",
            paramLabel = "H",
            split = ",",
            description = "Hosts that are switched off, when those left have too few replicas to decide a change."
                    + " If one is in fact running, confirmed writes can be lost.")
    private List<String> hosts = new ArrayList<>();

    Set<String> names() {
        return Set.copyOf(hosts);
    }
}
