package dev.tallowpay.rpc;

/**
 * An entry of a store group's log that its answers may depend on.
 *
 * @param cluster whose log it is
 */
public record Landmark(long cluster, long term, long index) {
    /** Of two in one cluster, the later. Another cluster has taken this one's place. */
    Landmark or(Landmark news) {
        boolean older = news.cluster == cluster && (news.term == term ? news.index <= index : news.term < term);
        return older ? this : news;
    }
}
