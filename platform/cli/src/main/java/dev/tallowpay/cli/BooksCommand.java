package dev.tallowpay.cli;

import dev.tallowpay.cluster.cut.Books;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(name = "books", description = "Prints a trial balance over all shards. Exits 1 if money is not conserved.")
final class BooksCommand implements Callable<Integer> {
    private static final String ROW = "%-22s %,14d %,28d%n";

    @Mixin
    private ClusterDir dir = new ClusterDir();

    @Override
    public Integer call() throws IOException {
        Books books = Books.of(dir.openCurrent());
        System.out.printf("Trial balance at %s%n%-22s %14s %28s%n", books.at(), "", "COUNT", "MINOR UNITS");
        books.balances()
                .forEach((kind, line) -> System.out.printf(ROW, kind + " balances", line.count(), line.total()));
        System.out.printf(
                ROW,
                "credits in transit",
                books.inTransit().count(),
                books.inTransit().total());
        System.out.printf(
                ROW,
                "less opening credit",
                books.opened().count(),
                books.opened().total().negate());
        System.out.printf("%-37s %,28d%n", "difference", books.difference());
        if (books.overdrawn() > 0) {
            System.out.printf("%,d accounts are overdrawn.%n", books.overdrawn());
        }
        System.out.println(books.balanced() ? "The books balance." : "The books DO NOT balance.");
        return books.balanced() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
