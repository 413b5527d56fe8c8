package dev.tallowpay.store.backup;

import dev.tallowpay.store.state.StateMachine;
import dev.tallowpay.store.trust.ForgottenTerms;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;

/** The history that a group goes on from. */
public interface KeptLog {
    /** Of a group that the cluster does not know. */
    KeptLog NONE = _ -> new BitSet();

    /** One entry of an archived log. */
    record Item(long index, long term, int checksum) {
        public static Item parse(String word) {
            String[] parts = word.split(" ", 3);
            return new Item(Long.parseLong(parts[0]), Long.parseLong(parts[1]), Integer.parseInt(parts[2]));
        }

        public String word() {
            return index + " " + term + " " + checksum;
        }
    }

    /** The places of those that it has, or has given up with an earlier loss. */
    BitSet accountsFor(List<Item> entries) throws IOException;

    /** Any thread may ask. Entries of the formats before 4 have no checksum. */
    static KeptLog of(StateMachine state, long termOfLastWrite) {
        return entries -> {
            BitSet known = new BitSet();
            for (int i = 0; i < entries.size(); i++) {
                Item entry = entries.get(i);
                known.set(
                        i,
                        ForgottenTerms.acceptedBetween(entry.term(), termOfLastWrite)
                                || state.checksumOf(entry.index()).stream()
                                        .anyMatch(own -> own == 0 || own == entry.checksum()));
            }
            return known;
        };
    }
}
