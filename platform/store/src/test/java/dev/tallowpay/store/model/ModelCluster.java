package dev.tallowpay.store.model;

import static dev.tallowpay.store.api.Names.subject;

import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Event;
import dev.tallowpay.store.api.v4.EventsQuery;
import dev.tallowpay.store.api.v4.Findings;
import dev.tallowpay.store.api.v4.Overdue;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Request;
import java.util.ArrayList;
import java.util.List;

/** Groups with their logs. Each is wrong about where some owners are, as after a move, so notices overtake each other. */
final class ModelCluster {
    static final long OPENING_CREDIT = 2_000;

    private record Logged(int group, Request request, long clockMs, long timeMs, long logTimeMs) {}

    private final List<ModelGroup> groups = new ArrayList<>();
    private final List<Logged> log = new ArrayList<>();
    private long logTimeMs;

    ModelCluster(int size) {
        for (int i = 0; i < size; i++) {
            int number = i;
            groups.add(new ModelGroup(number, OPENING_CREDIT, party -> believedBy(number, party)));
        }
    }

    int size() {
        return groups.size();
    }

    int homeOf(Party party) {
        return Placement.slotOf(subject(party)) % size();
    }

    private int believedBy(int group, Party party) {
        boolean stale = Placement.slotOf(subject(party) + group) % 2 == 0;
        return stale && homeOf(party) != group ? (group + 1) % size() : homeOf(party);
    }

    ModelGroup group(int number) {
        return groups.get(number);
    }

    void passLogTime(long millis) {
        logTimeMs += millis;
    }

    Answer ask(int group, Request.Builder request, long clockMs) {
        Request built = request.build();
        Answer answer = groups.get(group).answer(built, clockMs, logTimeMs);
        if (built.hasCommand()) {
            log.add(new Logged(group, built, clockMs, answer.getTimeMs(), logTimeMs));
        }
        return answer;
    }

    /** On its owner's group. */
    Answer ask(Request.Builder request, long clockMs) {
        return ask(homeOf(ModelGroup.ownerOf(request.build()).orElseThrow()), request, clockMs);
    }

    Findings find(Query.Builder query) {
        return ask(Requests.query(query), 0).getFindings();
    }

    List<Entry> entries(Party owner) {
        return find(Requests.about(owner).setEvents(EventsQuery.newBuilder().setLimit(Integer.MAX_VALUE)))
                .getEvents()
                .getEventsList()
                .stream()
                .map(Event::getEntry)
                .toList();
    }

    /** What a restore to this time would give. */
    ModelCluster cutAt(long timeMs) {
        ModelCluster cut = new ModelCluster(size());
        for (Logged logged : log) {
            if (logged.timeMs() <= timeMs) {
                cut.logTimeMs = logged.logTimeMs();
                cut.ask(logged.group(), logged.request().toBuilder(), logged.clockMs());
            }
        }
        return cut;
    }

    /** Carries every notice, with no fault. */
    void settle() {
        for (boolean carried = true; carried; ) {
            carried = false;
            for (int source = 0; source < size(); source++) {
                Answer pulled = ask(source, Requests.pull(), 0);
                for (Parcel parcel : pulled.getFindings().getPulled().getParcelsList()) {
                    Answer receipts = ask(parcel.getDestination(), Requests.deliver(parcel), pulled.getTimeMs());
                    ask(source, Requests.acknowledge(receipts), receipts.getTimeMs());
                    carried |= receipts.getReceipts().getReceipts(0).getThroughSequence() >= parcel.getFirstSequence();
                }
            }
        }
    }

    /** Ends all that is open, as ledgers and leaders would in the end. */
    void windUp() {
        for (int group = 0; group < size(); group++) {
            for (Overdue.Item item : ask(group, Requests.overdue(0), 0)
                    .getFindings()
                    .getOverdue()
                    .getReservationsList()) {
                ask(Requests.fence(item), 0);
            }
        }
        settle();
        for (int group = 0; group < size(); group++) {
            ask(group, Requests.tick(), Long.MAX_VALUE >> 12);
        }
        settle();
    }
}
