package dev.tallowpay.raft;

/** Why a replica that has heard from the other members still cannot take part. Waiting seldom helps. */
public enum Obstacle {
    /** Its disk holds another history than the group's. This is final. */
    STRANGER,
    /** Two replicas hold different histories, and the rest cannot say which is the group's. */
    DISPUTED,
    /** A majority holds an entry that another replica went on without. Either side may have the only copy of some writes. */
    CONTESTED,
    /** Its disk and at least one more are empty, so the rest may lack what the empty ones had acknowledged. */
    TWO_EMPTY,
    /** All disks are empty, and the group has begun before. */
    ALL_EMPTY
}
