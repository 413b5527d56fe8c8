package dev.tallowpay.store.history.index;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The items of several cursors over one partition, in one order. It is a tournament, whose nodes each keep their loser. */
final class MergedCursor extends ItemCursor {
    /** With the greatest key, the rank of an input that has ended. */
    private static final long ENDED = Long.MAX_VALUE;

    private final ItemCursor[] inputs;

    /** Node 1 is the root, and the children of node n are 2n and 2n + 1. The inputs are the leaves. */
    private final int[] losers;

    private final long[] keys;
    private final long[] ranks;

    /** The input that stands on the current item, or -1 before the first. */
    private int least = -1;

    MergedCursor(List<? extends ItemCursor> cursors) {
        inputs = cursors.toArray(ItemCursor[]::new);
        losers = new int[inputs.length];
        keys = new long[inputs.length];
        ranks = new long[inputs.length];
    }

    @Override
    @Nullable
    RunFile source() {
        return inputs[least].source();
    }

    /** After the end it begins again, for inputs that have gone on to another partition. */
    @Override
    public boolean next() throws IOException {
        if (inputs.length == 0) {
            return false;
        }
        least = least < 0 ? winnerBelow(1) : replay(least);
        if (ranks[least] == ENDED) {
            least = -1;
            return false;
        }
        ItemCursor first = inputs[least];
        standOn(first.partition, first.key, first.rank, first.value);
        return true;
    }

    private int winnerBelow(int node) throws IOException {
        if (node >= inputs.length) {
            advance(node - inputs.length);
            return node - inputs.length;
        }
        int left = winnerBelow(2 * node);
        int right = winnerBelow(2 * node + 1);
        boolean leftWins = onesIfBefore(keys[left], ranks[left], keys[right], ranks[right]) != 0;
        losers[node] = leftWins ? right : left;
        return leftWins ? left : right;
    }

    /** Without branches, since keys are hashes and the processor cannot guess who wins. */
    private int replay(int input) throws IOException {
        advance(input);
        int winner = input;
        long winningKey = keys[input];
        long winningRank = ranks[input];
        for (int node = (input + inputs.length) >>> 1; node > 0; node >>>= 1) {
            int rival = losers[node];
            long rivalKey = keys[rival];
            long rivalRank = ranks[rival];
            long ifBeaten = onesIfBefore(rivalKey, rivalRank, winningKey, winningRank);
            int swap = (rival ^ winner) & (int) ifBeaten;
            losers[node] = rival ^ swap;
            winner ^= swap;
            winningKey ^= (rivalKey ^ winningKey) & ifBeaten;
            winningRank ^= (rivalRank ^ winningRank) & ifBeaten;
        }
        return winner;
    }

    private void advance(int input) throws IOException {
        ItemCursor cursor = inputs[input];
        boolean more = cursor.next();
        keys[input] = more ? cursor.key : -1;
        ranks[input] = more ? cursor.rank : ENDED;
    }

    /** The borrow of a subtraction of 128 bits. Ranks are not negative. */
    private static long onesIfBefore(long key, long rank, long otherKey, long otherRank) {
        long difference = key - otherKey + ((rank - otherRank) >> (Long.SIZE - 1));
        return ((~key & otherKey) | (~(key ^ otherKey) & difference)) >> (Long.SIZE - 1);
    }
}
