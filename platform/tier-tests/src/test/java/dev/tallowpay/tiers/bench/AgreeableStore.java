package dev.tallowpay.tiers.bench;

import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.store.api.Changes;
import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.Findings;
import dev.tallowpay.store.api.Found;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.Row;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.StoreResponse;
import java.util.function.Consumer;

/** A store that applies every write, keeps nothing, and has every product at one price. */
final class AgreeableStore implements Service {
    static final long PRICE = 1299;

    private static final Reply APPLIED = Reply.Answer.of(StoreResponse.newBuilder()
            .setDecision(Decision.newBuilder().setState(Decision.State.APPLIED).setRequestId(Shoppers.REQUEST_ID))
            .build());

    @Override
    public void call(Call call, Consumer<Reply> done) {
        Flow flow = call.context().flow();
        done.accept(flow.live() ? APPLIED : Reply.Answer.of(read(call.as(StoreRequest.parser()))));
    }

    private static StoreResponse read(StoreRequest request) {
        StoreResponse.Builder response = StoreResponse.newBuilder();
        if (request.hasTail()) {
            response.setChanges(Changes.getDefaultInstance());
        } else if (request.hasQuery()) {
            Findings.Builder findings = response.getFindingsBuilder();
            for (Read read : request.getQuery().getReadsList()) {
                Found.Builder found = findings.addFoundBuilder();
                if (read.hasRow()) {
                    found.addRows(Row.newBuilder().setName(read.getRow()).setNumber(PRICE));
                }
            }
        }
        return response.build();
    }
}
