package dev.tallowpay.gateway.admission;

import dev.tallowpay.rpc.Peer;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One gateway's place among all. They stand in a square, and each knows its row and its column: news reaches all in two
 * hops, and 160 gateways need 24 links each.
 *
 * @param rowPhase the members of a row talk at one moment of a period, and each row has its own
 */
record Grid(
        int gateways,
        List<Peer> row,
        List<Peer> column,
        List<Peer> oneInEachColumn,
        double rowPhase,
        double columnPhase) {
    private static final int LARGEST_SINGLE_ROW = 8;

    static Grid around(int self, List<Peer> all) {
        int count = all.size();
        int width = count <= LARGEST_SINGLE_ROW ? count : (int) Math.ceil(Math.sqrt(count));
        int rowStart = self - self % width;
        // The last row may be short; the first row stands in for its missing places.
        IntStream relays = IntStream.range(0, width).map(place -> rowStart + place < count ? rowStart + place : place);
        return new Grid(
                count,
                others(self, all, IntStream.range(rowStart, Math.min(count, rowStart + width))),
                others(self, all, IntStream.iterate(self % width, index -> index < count, index -> index + width)),
                others(self, all, relays),
                (double) rowStart / count,
                (double) (self % width) / width);
    }

    boolean singleRow() {
        return gateways <= LARGEST_SINGLE_ROW;
    }

    private static List<Peer> others(int self, List<Peer> all, IntStream indexes) {
        return indexes.filter(index -> index != self).mapToObj(all::get).toList();
    }
}
