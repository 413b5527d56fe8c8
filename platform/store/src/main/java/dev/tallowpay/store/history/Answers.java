package dev.tallowpay.store.history;

import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.FetchCache;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.history.index.BlockPlace;
import dev.tallowpay.store.history.records.SegmentRecord;
import dev.tallowpay.store.history.segment.BlockFrame;
import dev.tallowpay.store.history.segment.OwnerPart;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Answers questions from what fetches have found, or says which fetches are needed. Any thread may ask, and none waits. */
final class Answers {
    private static final int QUESTION_BYTES = 512;
    private static final int PLACE_BYTES = 128;

    /**
     * What a search found when the slot had so many blocks. It is an answer only if nothing was lacking. It gathers what it
     * needs of archived blocks, since the cache may not hold them all at once.
     *
     * @param lacking in the order in which the search reads them
     */
    private record Finding(
            long changes, int blocks, Object answer, List<BlockPlace> lacking, Map<BlockPlace, OwnerPart> excerpts) {
        /** The blocks that have yet to come, and that the search would reach. */
        List<BlockPlace> wanted(Question<?> question) {
            List<BlockPlace> wanted = new ArrayList<>();
            long bytes = 0;
            for (int i = 0; i < lacking.size() && bytes < question.enoughBytes(); i++) {
                OwnerPart excerpt = excerpts.get(lacking.get(i));
                if (excerpt == null) {
                    wanted.add(lacking.get(i));
                } else {
                    bytes += excerpt.keptBytes();
                }
            }
            return wanted;
        }
    }

    private final BlockReader reader;
    private final Published published;
    private final SectionSource archive;
    private final FetchCache<Question<?>, Finding> findings;
    private final FetchCache<BlockPlace, BlockFrame> fromArchive;

    /** @param cacheBytes of heap, for each of two generations of two caches */
    Answers(BlockReader reader, Published published, SectionSource archive, long cacheBytes) {
        this.reader = reader;
        this.published = published;
        this.archive = archive;
        findings = new FetchCache<>(cacheBytes);
        fromArchive = new FetchCache<>(cacheBytes);
    }

    @SuppressWarnings("unchecked") // A finding is stored under the question that yielded it.
    <T> T to(Question<T> question) {
        int slot = Names.slotOf(question.owner());
        Contents now = published.contents();
        Finding found = findings.get(question);
        if (found != null
                && published.covers(found.changes(), slot)
                && found.blocks() == now.slots().get(slot).getBlocks()) {
            if (found.lacking().isEmpty()) {
                return (T) found.answer();
            }
            List<Fetch> downloads = found.wanted(question).stream()
                    .map(place -> new Fetch(Fetch.Kind.ARCHIVED, () -> download(place, question, found)))
                    .toList();
            if (!downloads.isEmpty()) {
                throw new NotInMemory(downloads);
            }
        }
        throw new NotInMemory(question.cost(), () -> search(question, slot));
    }

    private <T> void search(Question<T> question, int slot) {
        Finding earlier = findings.get(question);
        Map<BlockPlace, OwnerPart> excerpts =
                earlier == null || earlier.lacking().isEmpty() ? new ConcurrentHashMap<>() : earlier.excerpts();
        try {
            published.read(slot, contents -> {
                Search search =
                        new Search(reader, contents, place -> excerpt(place, question, excerpts), question.owner());
                T answer = question.answer(search);
                List<BlockPlace> lacking = search.lacking();
                Map<BlockPlace, OwnerPart> kept = lacking.isEmpty() ? Map.of() : excerpts;
                findings.put(
                        question,
                        new Finding(
                                contents.changes(), contents.slots().get(slot).getBlocks(), answer, lacking, kept),
                        QUESTION_BYTES
                                + PLACE_BYTES * lacking.size()
                                + kept.values().stream()
                                        .mapToInt(OwnerPart::heapBytes)
                                        .sum()
                                + question.heapBytes(answer));
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private @Nullable OwnerPart excerpt(BlockPlace place, Question<?> question, Map<BlockPlace, OwnerPart> excerpts)
            throws IOException {
        BlockFrame cached = excerpts.containsKey(place) ? null : fromArchive.get(place);
        if (cached != null) {
            excerpts.put(place, question.excerpt(cached.partOf(question.owner())));
        }
        return excerpts.get(place);
    }

    private void download(BlockPlace place, Question<?> question, Finding finding) {
        if (!finding.wanted(question).contains(place)) {
            return;
        }
        SegmentRecord segment = published.contents().segments().get(place.segment());
        BlockFrame frame = BlockSnapshot.download(archive, segment, place);
        try {
            OwnerPart excerpt = question.excerpt(frame.partOf(question.owner()));
            finding.excerpts().put(place, excerpt);
            findings.put(question, Objects.requireNonNullElse(findings.get(question), finding), excerpt.heapBytes());
            fromArchive.put(place, frame, QUESTION_BYTES + place.bytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
