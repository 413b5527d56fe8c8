package dev.tallowpay.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "down", description = "Drains and stops every node on this machine. The data stays.")
final class DownCommand implements Runnable {
    @Mixin
    private ClusterDir dir = new ClusterDir();

    @Override
    public void run() {
        dir.open().down();
    }
}
