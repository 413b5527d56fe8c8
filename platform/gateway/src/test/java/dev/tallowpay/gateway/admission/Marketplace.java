package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.EdgeBench.SECOND;

import dev.tallowpay.gateway.http.Cancellation;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Trace;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A healthy cluster of two gateways, whose callers neither mark nor date their requests. Sellers' long polls renew in waves, and
 * each order that one reports is read and captured. So the payments follow the reads. At 60 s, checkouts go from 50 to 300 a second.
 */
final class Marketplace {
    private static final long MILLI = SECOND / 1000;
    static final int BUSY_SELLERS = 100;
    private static final long LONG_WAIT = 25 * SECOND;
    private static final long SALE_BEGINS = 60 * SECOND;
    private static final long SALE_LASTS = 15 * SECOND;
    private static final long WATCH_PERIOD = 100 * MILLI;

    private final EdgeBench bench = new EdgeBench(2);
    private final SplittableRandom random;
    private final List<Seller> sellers;
    private long stoppedUntil;
    private int turn;
    private int refusedInSale;

    /** @param hiccupMillis all callers stop for up to so long, about every five seconds, as on a busy machine */
    Marketplace(long seed, int sellerCount, int hiccupMillis) {
        random = new SplittableRandom(seed);
        sellers = Stream.generate(Seller::new).limit(sellerCount).toList();
        bench.pricing = (_, done) -> bench.at(
                bench.nanos() + random.nextLong(MILLI, 5 * MILLI), () -> done.accept(new Reply.Answer(new byte[0])));
        bench.guardRoutes();
        long opening = 5 * SECOND + random.nextLong(SECOND);
        sellers.forEach(seller -> bench.at(opening + random.nextLong(10 * SECOND), seller::poll));
        for (long at = 0; at < SALE_BEGINS + SALE_LASTS; at += SECOND / 50) {
            bench.at(at, () -> buy(30));
        }
        for (long at = SALE_BEGINS; at < SALE_BEGINS + SALE_LASTS; at += SECOND / 250) {
            bench.at(at, () -> buy(2));
        }
        for (long at = 0; at < SALE_BEGINS && hiccupMillis > 0; at += random.nextLong(10 * SECOND)) {
            long until = at + random.nextLong(hiccupMillis * MILLI);
            bench.at(at, () -> stoppedUntil = until);
        }
    }

    /** Of the sale's 4,500 checkouts. */
    int refused() {
        bench.runUntil(SALE_BEGINS + SALE_LASTS + 30 * SECOND);
        return refusedInSale;
    }

    private void buy(int deadlineS) {
        boolean inSale = bench.nanos() >= SALE_BEGINS;
        send(Flow.PAYMENT, random.nextLong(), random.nextLong(), deadlineS, verdict -> {
            if (verdict.reply() instanceof Reply.Answer) {
                sellers.get(random.nextInt(BUSY_SELLERS)).sold();
            } else if (inSale) {
                refusedInSale++;
            }
        });
    }

    private void send(Flow flow, long caller, long intention, int deadlineS, Consumer<Verdict> done) {
        bench.at(Math.max(bench.nanos(), stoppedUntil) + MILLI, () -> {
            long now = bench.nanos();
            var deadline = new Deadline(now + deadlineS * SECOND);
            var head = new Head(flow, 0, intention, flow == Flow.PAYMENT, false, caller, now, deadline, 0, 0, null);
            bench.submit(turn++ % 2, new Attempt(head, new byte[0], Trace.NONE, caller, 1, new Cancellation()), done);
        });
    }

    private final class Seller {
        final long id = random.nextLong();
        int orders;
        int events;
        int cursor;
        int shipped;
        int polls;
        boolean waits;

        void sold() {
            orders++;
            happened();
        }

        void happened() {
            events++;
            if (waits) {
                waits = false;
                bench.at((bench.nanos() / WATCH_PERIOD + 1) * WATCH_PERIOD, this::hear);
            }
        }

        void poll() {
            int poll = ++polls;
            insist(Flow.ACCOUNT, id + cursor, () -> {
                if (events > cursor) {
                    hear();
                    return;
                }
                waits = true;
                bench.at(((bench.nanos() + LONG_WAIT) / WATCH_PERIOD + 1) * WATCH_PERIOD, () -> {
                    if (waits && poll == polls) {
                        waits = false;
                        poll();
                    }
                });
            });
        }

        void hear() {
            for (cursor = events; shipped < orders; shipped++) {
                insist(Flow.ACCOUNT, random.nextLong(), () -> insist(Flow.PAYMENT, random.nextLong(), this::happened));
            }
            poll();
        }

        void insist(Flow flow, long intention, Runnable answered) {
            send(flow, id, intention, 30, verdict -> {
                if (verdict.reply() instanceof Reply.Answer) {
                    answered.run();
                } else {
                    bench.at(bench.nanos() + verdict.retryAfterNanos(), () -> insist(flow, intention, answered));
                }
            });
        }
    }
}
