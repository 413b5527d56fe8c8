package dev.tallowpay.harness.check;

import dev.tallowpay.harness.check.Breaches.Case;
import dev.tallowpay.harness.history.Entry;
import dev.tallowpay.harness.history.HistoryReader;
import dev.tallowpay.harness.history.HistoryText;
import dev.tallowpay.harness.history.HistoryWriter.Section;
import dev.tallowpay.harness.history.LoadLog;
import dev.tallowpay.harness.history.Names;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The entries that show some cases, found by a second pass that a clean run does not need. */
final class Evidence {
    private static final int LINES_PER_OWNER = 6;

    private final Map<Long, List<String>> ofRequest = new HashMap<>();
    private final Map<Long, List<String>> ofKey = new HashMap<>();
    private final Map<Integer, List<String>> ofOwner = new HashMap<>();

    Evidence(RunRecord run, Collection<Case> cases) throws IOException {
        Set<Long> ids = cases.stream().map(Case::request).collect(Collectors.toSet());
        Set<Integer> owners = cases.stream().map(Case::owner).collect(Collectors.toSet());
        Parallel.forEach(
                cases.isEmpty() ? List.of() : run.files(Section.values()),
                file -> HistoryReader.read(file.path(), entry -> {
                    boolean wanted = switch (entry.getIsCase()) {
                        case REQUEST -> ids.contains(entry.getRequest().getId());
                        case KEY_STATE -> ids.contains(entry.getKeyState().getId());
                        case FEED_PAGE, FINAL_STATE -> owners.contains(owner(entry));
                        case DELAY, SHOP_FEED_PAGE, IS_NOT_SET -> false;
                    };
                    if (wanted) {
                        keep(entry, file.log());
                    }
                }));
    }

    private static int owner(Entry entry) {
        return entry.hasFeedPage()
                ? entry.getFeedPage().getOwner()
                : entry.getFinalState().getOwner();
    }

    private synchronized void keep(Entry entry, LoadLog log) {
        List<String> lines = new HistoryText(log).lines(entry);
        if (entry.hasRequest()) {

            ofRequest.put(entry.getRequest().getId(), lines);
        } else if (entry.hasKeyState()) {
            ofKey.computeIfAbsent(entry.getKeyState().getId(), _ -> new ArrayList<>())
                    .addAll(lines);
        } else {
            List<String> latest = ofOwner.computeIfAbsent(owner(entry), _ -> new ArrayList<>());
            latest.addAll(lines);
            latest.subList(0, Math.max(0, latest.size() - LINES_PER_OWNER)).clear();
        }
    }

    /** For each case: what is wrong, then its request, its key's states, and the end of its owner's final read. */
    List<String> lines(List<Case> cases) {
        List<String> lines = new ArrayList<>();
        for (Case shown : cases) {
            lines.add((shown.owner() == Names.NOBODY ? "" : Names.subject(shown.owner()) + ": ") + shown.what());
            lines.addAll(ofRequest.getOrDefault(shown.request(), List.of()));
            lines.addAll(ofKey.getOrDefault(shown.request(), List.of()));
            lines.addAll(ofOwner.getOrDefault(shown.owner(), List.of()));
        }
        return lines;
    }
}
