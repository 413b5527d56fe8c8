package dev.tallowpay.ledger;

import dev.tallowpay.domain.Background;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.Response;
import dev.tallowpay.domain.Routing;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.RevocationLists;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Revocations;
import dev.tallowpay.store.api.v4.RevocationsQuery;
import dev.tallowpay.store.api.v4.Token;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Asks their subjects' shards whether tokens are revoked. */
record TokenStandings(Background store, Routing routing) {
    /** For a gateway's {@link dev.tallowpay.domain.TokenChecks}. */
    void check(Exchange exchange) {
        find(
                exchange.request().getCheckTokens().getTokensList(),
                found -> exchange.answer(Response.newBuilder()
                        .setCheckedTokens(Revocations.newBuilder().addAllStandings(found))));
    }

    void find(List<Token> tokens, Consumer<List<Token.Standing>> done) {
        new Inquiry(tokens, done).begin();
    }

    private final class Inquiry {
        private final List<Token> tokens;
        private final List<Token.Standing> found;
        private final Consumer<List<Token.Standing>> done;
        private int calls = 1;

        Inquiry(List<Token> tokens, Consumer<List<Token.Standing>> done) {
            this.tokens = tokens;
            this.found = new ArrayList<>(Collections.nCopies(tokens.size(), Token.Standing.UNSAID));
            this.done = done;
        }

        void begin() {
            IntStream.range(0, tokens.size())
                    .boxed()
                    .collect(Collectors.groupingBy(place ->
                            routing.shardOfSlot(Names.slotOf(tokens.get(place).getSubject()))))
                    .forEach(this::ask);
            callEnded();
        }

        private void ask(int shard, List<Integer> places) {
            RevocationsQuery.Builder query = RevocationsQuery.newBuilder();
            places.forEach(place -> query.addTokens(tokens.get(place)));
            calls++;
            store.ask(
                    shard,
                    Query.newBuilder().setRevocations(query),
                    answer -> {
                        Revocations said = answer.getFindings().getRevocations();
                        if (said.hasWhereabouts()) {
                            routing.learn(said.getWhereabouts());
                        }
                        for (int i = 0; i < said.getStandingsCount(); i++) {
                            take(shard, places.get(i), said.getStandings(i), answer);
                        }
                        callEnded();
                    },
                    _ -> callEnded());
        }

        private void take(int shard, int place, Token.Standing standing, Answer answer) {
            Token token = tokens.get(place);
            if (standing == Token.Standing.LATER
                    && token.getAhead()
                    && RevocationLists.isAhead(Integer.toUnsignedLong(token.getIssuedS()), answer.getClockMs())) {
                // It is called revoked only once it will stay so.
                calls++;
                store.command(
                        shard,
                        Command.newBuilder().setEndToken(token),
                        ended -> {
                            found.set(place, ended.hasNotHere() ? Token.Standing.UNSAID : Token.Standing.REVOKED);
                            callEnded();
                        },
                        _ -> callEnded());
            } else {
                boolean passes = standing == Token.Standing.GOOD || standing == Token.Standing.LATER;
                found.set(place, passes && answer.getFromOldData() ? Token.Standing.DOUBTED : standing);
            }
        }

        private void callEnded() {
            if (--calls == 0) {
                done.accept(found);
            }
        }
    }
}
