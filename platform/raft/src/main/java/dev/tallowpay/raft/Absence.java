package dev.tallowpay.raft;

/**
 * Which voter the latest leader did not hear from, and for how long. Followers keep it too, so that the count outlives a
 * change of leader. It decides only when a vote-out is tried.
 */
final class Absence {
    private int voter = Ballot.NOBODY;
    private long millis;

    void note(int silentVoter, long silentMillis) {
        voter = silentVoter;
        millis = silentMillis;
    }

    void heard(int replica) {
        if (replica == voter) {
            millis = 0;
        }
    }

    int voter() {
        return voter;
    }

    long millisOf(int replica) {
        return replica == voter ? millis : 0;
    }
}
