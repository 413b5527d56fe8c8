package dev.tallowpay.store.digest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.digest.wire.Digest;
import dev.tallowpay.store.digest.wire.StateReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerdictTest {
    /**
     * A word for each replica, with a letter for its digest of each part, or ? for none. A copy has capitals. The first so many are voters. A
     * verdict is O for outvoted, D for disputed, C for confirmed, and otherwise -.
     */
    @ParameterizedTest
    @CsvSource(textBlock = """
        a a a,      3, CCC
        b a a,      3, O--
        a a ?,      3, ---
        a b ?,      3, DD-
        a b c,      3, DDD
        ba ab aa,   3, DDD
        baa aba aab, 3, DDD
        a b,        2, DD
        a b b,      2, DDD
        a a b,      2, CCO
        a a a b b,  5, ---OO
        a a b ? ?,  5, DDD--
        a a b b c,  5, DDDDD
        b B a,      3, DDD
        a A a,      3, CCC
        a a B,      3, --O
        """)
    void onlyAMajorityThatAgreesInEverythingOutvotes(String digests, int voters, String expected) {
        Map<Integer, StateReport> reports = reports(digests);
        List<Integer> voting = IntStream.range(0, voters).boxed().toList();

        assertThat(IntStream.range(0, reports.size())
                        .mapToObj(self -> letterOf(Verdict.of(self, reports, voting)))
                        .collect(Collectors.joining()))
                .isEqualTo(expected);
    }

    @Test
    void digestsOfAnotherSchemeOrHistoryAreNotCompared() {
        Map<Integer, StateReport> reports = reports("b a a");
        StateReport odd = reports("b").values().iterator().next();
        for (StateReport.Builder own : List.of(
                odd.toBuilder().setScheme(2),
                odd.toBuilder().setDigests(0, odd.getDigests(0).toBuilder().setTerm(2)),
                odd.toBuilder().setDigests(0, odd.getDigests(0).toBuilder().setIndex(8)))) {
            reports.put(0, own.build());
            assertThat(letterOf(Verdict.of(0, reports, List.of(0, 1, 2)))).isEqualTo("-");
        }
    }

    @Test
    void aDisputeOutlastsThePeersSilenceAndEndsWithAMajority() {
        Dispute dispute = new Dispute(Optional.empty());

        assertThat(Stream.of("a ? ?", "a b ?", "a ? ?", "a ? a").map(digests -> {
                    dispute.follow(Verdict.of(0, reports(digests), List.of(0, 1, 2)), false);
                    return dispute.about().isPresent();
                }))
                .containsExactly(false, true, true, false);
    }

    /** Expected to fail: see journal/what-stays-open.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void twoReplicasThatAreWrongAlikeOutvoteTheRightOne() {
        Verdict ofTheRightOne = Verdict.of(0, reports("r w w"), List.of(0, 1, 2));

        assertThat(ofTheRightOne.outvoted()).as("this known issue seems cured").isPresent();
    }

    private static String letterOf(Verdict verdict) {
        if (verdict.outvoted().isPresent()) {
            return "O";
        }
        return verdict.disputed().isPresent() ? "D" : verdict.confirmedIndex() > 0 ? "C" : "-";
    }

    private static Map<Integer, StateReport> reports(String digests) {
        Map<Integer, StateReport> reports = new HashMap<>();
        for (String word : digests.split(" ", -1)) {
            StateReport.Builder report = StateReport.newBuilder().setCopied(Character.isUpperCase(word.charAt(0)));
            for (int part = 0; part < word.length() && !word.equals("?"); part++) {
                report.addDigests(Digest.newBuilder()
                        .setPartValue(part + 1)
                        .setIndex(7)
                        .setValue(Character.toLowerCase(word.charAt(part))));
            }
            reports.put(reports.size(), report.build());
        }
        return reports;
    }
}
