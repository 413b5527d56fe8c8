package dev.tallowpay.raft;

/** Why a replica that has heard from the other members still cannot take part. Waiting seldom helps. */
public enum Obstacle {
    /** Its disk holds another history than the group's. This is final. */
    STRANGER,
    /** Two replicas hold different histories, and the third cannot say which is the group's. */
    DISPUTED,
    /** Two replicas hold an entry that the third went on without. Either side may have the only copy of some writes. */
    CONTESTED,
    /** Its disk and another are empty, so the third may lack what those two had acknowledged. */
    TWO_EMPTY,
    /** All three disks are empty, and the group has begun before. */
    ALL_EMPTY
}
