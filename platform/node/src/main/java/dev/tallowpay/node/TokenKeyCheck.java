package dev.tallowpay.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Keeps a gateway from serving with a token key that is not the cluster's. The cluster's is the one that the hosts of two
 * replicas of a store group know, since no write is made without two. A gateway does not wait for a store that is down,
 * for it has callers to refuse meanwhile; it judges no token until it has heard. It also asks through the pricing tier, so
 * its question gets to the store whenever a request would.
 *
 * <p>A rotation may pass over a silent spare, or an arrival whose plan was taken back. So those keep asking, and judge
 * tokens only while they have a {@link TokenKeyLease}.
 */
final class TokenKeyCheck {
    private static final Duration FIRST_PATIENCE = Duration.ofMillis(500);
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final Duration PAUSE_DURING_UPGRADE = Duration.ofSeconds(5);
    private static final Duration RENEWAL = Duration.ofSeconds(1);
    private static final int MAJORITY = Roster.REPLICAS / 2 + 1;
    private static final int EXIT_BAD_INPUT = 2;
    private static final System.Logger LOG = System.getLogger(TokenKeyCheck.class.getName());

    enum Opinion {
        SAME,
        /** The same, but the gateway's outgoing key has been retired. */
        RETIRED,
        ANOTHER,
        /** A node of release 0.4.0 answers with something else. */
        CANNOT_TELL,
        SILENT;

        byte[] bytes() {
            return name().getBytes(UTF_8);
        }

        static Opinion of(byte[] answer) {
            return Stream.of(values())
                    .filter(opinion -> opinion.name().equals(new String(answer, UTF_8)))
                    .findAny()
                    .orElse(CANNOT_TELL);
        }

        static Opinion ofGroup(List<Opinion> replicas) {
            int same = Collections.frequency(replicas, SAME) + Collections.frequency(replicas, RETIRED);
            if (Collections.frequency(replicas, ANOTHER) >= MAJORITY) {
                return ANOTHER;
            }
            if (same >= MAJORITY) {
                return replicas.contains(RETIRED) ? RETIRED : SAME;
            }
            return same + Collections.frequency(replicas, CANNOT_TELL) >= MAJORITY ? CANNOT_TELL : SILENT;
        }
    }

    /**
     * Whether a gateway's keys are those of a group's hosts.
     *
     * @param replaced as its host's {@link ReplacedKeys#undisputed} has them
     */
    record Question(int group, KeyPrints keys, List<String> replaced) {
        /** From the words after the command's name. */
        static Question of(List<String> words) {
            return new Question(
                    Integer.parseInt(words.getFirst()),
                    new KeyPrints(words.get(1), List.of(words.get(2).split(" ", -1)), words.get(3)),
                    words.subList(4, words.size()));
        }

        String[] words() {
            return Stream.concat(
                            Stream.of(
                                    "membership",
                                    Integer.toString(group),
                                    keys.current(),
                                    String.join(" ", keys.accepted()),
                                    keys.outgoing()),
                            replaced.stream())
                    .toArray(String[]::new);
        }
    }

    /** One run of the check. An answer to an earlier one may be from before a rotation. */
    private record Inquiry(CompletableFuture<Boolean> asked, AtomicBoolean passed, TokenKeyLease lease) {
        Inquiry() {
            this(new CompletableFuture<>(), new AtomicBoolean(), new TokenKeyLease());
        }
    }

    private final Supplier<Roster> rosters;
    private final PeerConsoles consoles;
    private volatile Inquiry latest = new Inquiry();

    TokenKeyCheck(Supplier<Roster> rosters, PeerConsoles consoles) {
        this.rosters = rosters;
        this.consoles = consoles;
    }

    /**
     * For a gateway. It ends the process if the store's hosts know another token key. Each call begins anew.
     *
     * @param regular whether the gateway is in service and no spare, so that every rotation waits for it
     */
    void start(Peer self, KeyWatch own, ReplacedKeys replaced, BooleanSupplier regular) {
        Inquiry inquiry = new Inquiry();
        latest = inquiry;
        BooleanSupplier awaited = () -> regular.getAsBoolean() || hasOnlyKeyFiles(self);
        if (hasOnlyKeyFiles(self)) {
            inquiry.passed.set(true);
            inquiry.asked.complete(true);
        }
        Thread.ofPlatform().name("token-key").daemon().start(() -> {
            if (!inquiry.passed.get()) {
                run(inquiry, self, own, replaced, awaited);
            }
            renew(inquiry, self, own, replaced, awaited);
        });
    }

    private boolean hasOnlyKeyFiles(Peer self) {
        Roster roster = rosters.get();
        return Stream.of(Tier.GATEWAY, Tier.STORE)
                .flatMap(tier -> roster.tier(tier).stream())
                .allMatch(self::sharesMachineWith);
    }

    /** Returns once one group has been asked, whether or not it answered. */
    void awaitFirstAnswer() {
        latest.asked.join();
    }

    boolean hasAsked() {
        return latest.asked.isDone();
    }

    boolean passed() {
        Inquiry inquiry = latest;
        return inquiry.passed.get() && inquiry.lease.holds();
    }

    /** For a node that a gateway asks in the store's place. */
    CompletableFuture<Opinion> relay(Question question) {
        return CompletableFuture.supplyAsync(() -> askGroup(question, PATIENCE), Thread::startVirtualThread);
    }

    private void run(Inquiry inquiry, Peer self, KeyWatch own, ReplacedKeys replaced, BooleanSupplier awaited) {
        for (int turn = 0; ; turn++) {
            long askedAt = System.nanoTime();
            boolean endless = awaited.getAsBoolean();
            Roster roster = rosters.get();
            Question question = new Question(turn % roster.shards(), own.held(), replaced.undisputed());
            // A group that is down must not keep the others from being asked soon.
            int round = turn / roster.shards();
            Opinion opinion = examine(
                    question,
                    own,
                    round == 0
                            ? asked -> askGroup(asked, FIRST_PATIENCE)
                            : asked -> askBothWays(asked, PATIENCE, self.index() + round));
            if (opinion == Opinion.ANOTHER) {
                LOG.log(
                        Level.ERROR,
                        "the hosts of store group " + question.group()
                                + " have another token.key; all hosts need the same token.key files");
                // Draining would go on taking this key's tokens.
                Runtime.getRuntime().halt(EXIT_BAD_INPUT);
            }
            if (opinion == Opinion.RETIRED) {
                own.disown(question.keys().outgoing());
            }
            boolean confirmed = opinion == Opinion.SAME || opinion == Opinion.RETIRED;
            if (confirmed) {
                inquiry.lease.grant(askedAt, endless);
            }
            if (opinion != Opinion.SILENT) {
                inquiry.passed.set(true);
            } else if (turn == 0) {
                LOG.log(Level.WARNING, "refusing requests until two replicas of a store group confirm the token key");
            }
            inquiry.asked.complete(true);
            if (confirmed || !inquiry.equals(latest)) {
                return;
            }
            LockSupport.parkNanos((passed() ? PAUSE_DURING_UPGRADE : PAUSE).toNanos());
        }
    }

    /** It never ends the process: the host may be only a step behind in a rotation, and a running node follows its files. */
    private void renew(Inquiry inquiry, Peer self, KeyWatch own, ReplacedKeys replaced, BooleanSupplier awaited) {
        TokenKeyLease lease = inquiry.lease;
        boolean refused = false;
        for (int silences = 0; inquiry.equals(latest); ) {
            long askedAt = System.nanoTime();
            boolean endless = awaited.getAsBoolean();
            if (!endless && lease.isEndless()) {
                lease.grant(askedAt, false);
            }
            // An operator may choose a retired key again, and its rotation waits until this gateway has taken it up.
            if (!lease.isEndless() || own.withholds()) {
                int shards = rosters.get().shards();
                Question question = new Question(silences % shards, own.held(), replaced.undisputed());
                int turn = self.index() + silences / shards;
                Opinion opinion = examine(question, own, asked -> askBothWays(asked, FIRST_PATIENCE, turn));
                switch (opinion) {
                    case SAME, RETIRED, CANNOT_TELL -> lease.grant(askedAt, endless);
                    case ANOTHER -> lease.revoke();
                    case SILENT -> silences++;
                }
                if (opinion == Opinion.ANOTHER && !refused) {
                    LOG.log(
                            Level.ERROR,
                            "refusing requests: the hosts of store group " + question.group()
                                    + " have another token.key; give this host their token.key files");
                }
                refused = opinion == Opinion.ANOTHER;
            }
            LockSupport.parkNanos(askedAt + RENEWAL.toNanos() - System.nanoTime());
        }
    }

    /** Keys are confirmed only once the next one, which may be left from a missed rotation, is withheld or known not to be retired. */
    private static Opinion examine(Question question, KeyWatch own, Function<Question, Opinion> store) {
        Opinion opinion = store.apply(question);
        KeyPrints keys = question.keys();
        if (keys.next().isEmpty() || (opinion != Opinion.SAME && opinion != Opinion.RETIRED)) {
            return opinion;
        }
        // Replicas say whether a key is retired if it is named as the outgoing one.
        KeyPrints asOutgoing = new KeyPrints(keys.current(), keys.accepted(), keys.next());
        Opinion ofNext = store.apply(new Question(question.group(), asOutgoing, question.replaced()));
        if (ofNext != Opinion.SAME && ofNext != Opinion.RETIRED) {
            return ofNext;
        }
        own.withhold(ofNext == Opinion.RETIRED ? keys.next() : "");
        return opinion;
    }

    private Opinion askBothWays(Question question, Duration patience, int turn) {
        Opinion direct = askGroup(question, patience);
        if (direct != Opinion.SILENT) {
            return direct;
        }
        List<Peer> pricing = rosters.get().tier(Tier.PRICING);
        return ask(pricing.get(turn % pricing.size()), question, PATIENCE.multipliedBy(2));
    }

    private Opinion askGroup(Question question, Duration patience) {
        return Opinion.ofGroup(rosters.get().replicas(question.group()).stream()
                .gather(Gatherers.mapConcurrent(Roster.REPLICAS, replica -> ask(replica, question, patience)))
                .toList());
    }

    private Opinion ask(Peer node, Question question, Duration patience) {
        try {
            return Opinion.of(consoles.ask(node, patience, question.words()));
        } catch (IOException silent) {
            return Opinion.SILENT;
        }
    }
}
