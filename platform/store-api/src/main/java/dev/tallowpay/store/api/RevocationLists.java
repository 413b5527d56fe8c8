package dev.tallowpay.store.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.store.api.v4.RevocationList;
import dev.tallowpay.store.api.v4.Token;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * The rules of a {@link RevocationList}. Lists can be merged in any order, and none ever gives a token back. A list has its
 * latest entries, and spills the others to its keeper.
 */
public final class RevocationLists {
    /** All slots' lists then take 8 MiB. Part of the on-disk format. */
    public static final int MOST_SUBJECTS = 128;

    /** Of a group's list of operators, which is in every flush and every grant of slots. Part of the on-disk format. */
    public static final int MOST_OPERATORS = 1024;

    /** For a reader that has only the list. It must not trust a token from before {@code spilled_before_s}. */
    public static final LongUnaryOperator NONE_SPILLED = _ -> 0;

    /** Issuers' clocks may be ahead by so much. Part of the on-disk format. */
    private static final long MOST_SKEW_S = 60;

    /** It stands for all later times too, such as those in milliseconds. */
    public static final long LATEST_ISSUE_S = 0xFFFF_FFFFL;

    private RevocationLists() {}

    public static RevocationList of(String subject, long beforeS) {
        return RevocationList.newBuilder()
                .addSubjects(hashOf(subject))
                .addBeforeS(beforeS)
                .build();
    }

    /** Ends the subject's tokens of this one second, and no others. */
    public static RevocationList ofToken(String subject, long issuedS) {
        return of(nameOfToken(subject, issuedS), issuedS + 1);
    }

    /** Such a token cannot say when it was really issued, so it counts as older than every revocation. */
    public static boolean isAhead(long issuedS, long clockMs) {
        return issuedS > clockMs / 1_000 + MOST_SKEW_S;
    }

    /**
     * Of a token that is not {@linkplain #isAhead ahead}.
     *
     * @param spilled gives the time of an entry that the list has spilled, by its hash, or 0
     */
    public static Token.Standing standing(
            RevocationList list, LongUnaryOperator spilled, String subject, long issuedS) {
        long beforeS = revokedBeforeS(list, spilled, subject);
        if (issuedS < beforeS) {
            return Token.Standing.REVOKED;
        }
        boolean mayBeNamed = issuedS < list.getSpilledBeforeS() ? beforeS > 0 : hasTime(list, issuedS + 1);
        if (mayBeNamed && issuedS < revokedBeforeS(list, spilled, nameOfToken(subject, issuedS))) {
            return Token.Standing.REVOKED;
        }
        return beforeS > 0 ? Token.Standing.LATER : Token.Standing.GOOD;
    }

    /** The subject's tokens are revoked if they were issued before this Unix time. It is 0 if none is. */
    public static long revokedBeforeS(RevocationList list, LongUnaryOperator spilled, String subject) {
        long hash = hashOf(subject);
        for (int i = 0; i < list.getSubjectsCount(); i++) {
            if (list.getSubjects(i) == hash) {
                return list.getBeforeS(i);
            }
        }
        return Math.max(list.getAllBeforeS(), list.getSpilledBeforeS() == 0 ? 0 : spilled.applyAsLong(hash));
    }

    /** No subject has a later time. */
    public static long latestS(RevocationList list) {
        return list.getBeforeSCount() == 0
                ? Math.max(list.getAllBeforeS(), list.getSpilledBeforeS())
                : list.getBeforeS(0);
    }

    /**
     * It has the latest revocations first.
     *
     * @param spill is given the hash and the time of each that finds no room
     */
    public static RevocationList merge(
            RevocationList one, RevocationList other, int room, BiConsumer<Long, Long> spill) {
        long allBeforeS = Math.max(one.getAllBeforeS(), other.getAllBeforeS());
        Map<Long, Long> times = new HashMap<>();
        for (RevocationList list : List.of(one, other)) {
            IntStream.range(0, list.getSubjectsCount())
                    .forEach(i -> times.merge(list.getSubjects(i), list.getBeforeS(i), Math::max));
        }
        List<Map.Entry<Long, Long>> latestFirst = times.entrySet().stream()
                .filter(revoked -> revoked.getValue() > allBeforeS)
                .sorted(Map.Entry.<Long, Long>comparingByValue(Comparator.reverseOrder())
                        .thenComparing(Map.Entry.comparingByKey()))
                .toList();
        long dropped = latestFirst.size() > room ? latestFirst.get(room).getValue() : 0;
        long spilledBeforeS = Math.max(dropped, Math.max(one.getSpilledBeforeS(), other.getSpilledBeforeS()));
        RevocationList.Builder merged =
                RevocationList.newBuilder().setAllBeforeS(allBeforeS).setSpilledBeforeS(spilledBeforeS);
        for (Map.Entry<Long, Long> revoked : latestFirst) {
            if (revoked.getValue() > spilledBeforeS) {
                merged.addSubjects(revoked.getKey()).addBeforeS(revoked.getValue());
            } else {
                spill.accept(revoked.getKey(), revoked.getValue());
            }
        }
        return merged.build();
    }

    /** For a copy, whose reader can ask for what is spilled. */
    public static RevocationList merge(RevocationList one, RevocationList other, int room) {
        return merge(one, other, room, (_, _) -> {});
    }

    public static long hashOf(String subject) {
        byte[] spelling = subject.getBytes(UTF_8);
        byte[] text = Arrays.copyOf(spelling, Math.max(spelling.length, ShortSha256.BYTES));
        ShortSha256.ofThisThread().replace(text, spelling.length);
        return ByteBuffer.wrap(text).getLong();
    }

    private static boolean hasTime(RevocationList list, long timeS) {
        for (int i = 0; i < list.getBeforeSCount() && list.getBeforeS(i) >= timeS; i++) {
            if (list.getBeforeS(i) == timeS) {
                return true;
            }
        }
        return false;
    }

    /** No subject begins with a digit. */
    private static String nameOfToken(String subject, long issuedS) {
        return issuedS + subject;
    }
}
