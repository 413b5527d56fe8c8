package dev.tallowpay.store.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.store.api.v4.RevocationList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The rules of a slot's {@link RevocationList}. Lists can be merged in any order, and none ever gives a token back. */
public final class RevocationLists {
    /** All slots' lists then take 8 MiB. Part of the on-disk format. */
    public static final int MOST_SUBJECTS = 128;

    private RevocationLists() {}

    public static RevocationList of(String subject, long beforeS) {
        return RevocationList.newBuilder()
                .addSubjects(hashOf(subject))
                .addBeforeS(beforeS)
                .build();
    }

    /** The subject's tokens are revoked if they were issued before this Unix time. It is 0 if none is. */
    public static long revokedBeforeS(RevocationList list, String subject) {
        long hash = hashOf(subject);
        for (int i = 0; i < list.getSubjectsCount(); i++) {
            if (list.getSubjects(i) == hash) {
                return list.getBeforeS(i);
            }
        }
        return list.getAllBeforeS();
    }

    /** No subject has a later time. */
    public static long latestS(RevocationList list) {
        return list.getBeforeSCount() == 0 ? list.getAllBeforeS() : list.getBeforeS(0);
    }

    /** It has the latest revocations first. Those that find no room hold for the whole slot. */
    public static RevocationList merge(RevocationList one, RevocationList other) {
        Map<Long, Long> times = new HashMap<>();
        for (RevocationList list : List.of(one, other)) {
            IntStream.range(0, list.getSubjectsCount())
                    .forEach(i -> times.merge(list.getSubjects(i), list.getBeforeS(i), Math::max));
        }
        List<Map.Entry<Long, Long>> latestFirst = times.entrySet().stream()
                .sorted(Map.Entry.<Long, Long>comparingByValue(Comparator.reverseOrder())
                        .thenComparing(Map.Entry.comparingByKey()))
                .toList();
        long dropped = latestFirst.size() > MOST_SUBJECTS
                ? latestFirst.get(MOST_SUBJECTS).getValue()
                : 0;
        long allBeforeS = Math.max(dropped, Math.max(one.getAllBeforeS(), other.getAllBeforeS()));
        RevocationList.Builder merged = RevocationList.newBuilder().setAllBeforeS(allBeforeS);
        latestFirst.stream()
                .takeWhile(revoked -> revoked.getValue() > allBeforeS)
                .forEach(revoked -> merged.addSubjects(revoked.getKey()).addBeforeS(revoked.getValue()));
        return merged.build();
    }

    private static long hashOf(String subject) {
        byte[] spelling = subject.getBytes(UTF_8);
        byte[] text = Arrays.copyOf(spelling, Math.max(spelling.length, ShortSha256.BYTES));
        ShortSha256.ofThisThread().replace(text, spelling.length);
        return ByteBuffer.wrap(text).getLong();
    }
}
