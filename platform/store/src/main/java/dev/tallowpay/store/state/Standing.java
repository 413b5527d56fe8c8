package dev.tallowpay.store.state;

/**
 * An account just after a {@link Fact}. The latest fact about an account is all that is kept of it.
 *
 * @param probe how many of its hashes other accounts had taken before it
 * @param length of its feed
 * @param previous where in the journal the feed's last entry before this fact is, or {@link Journal#NOWHERE}
 */
record Standing(int probe, boolean hasBalance, long balance, long length, long previous) {
    void pack(Packer out, long position) {
        out.unsigned(2L * probe + (hasBalance ? 1 : 0))
                .signed(balance)
                .unsigned(length)
                .unsigned(previous == Journal.NOWHERE ? 0 : position - previous);
    }

    static Standing unpack(Unpacker in, long position) {
        int head = (int) in.unsigned();
        long balance = in.signed();
        long length = in.unsigned();
        long distance = in.unsigned();
        return new Standing(
                head / 2, head % 2 == 1, balance, length, distance == 0 ? Journal.NOWHERE : position - distance);
    }
}
