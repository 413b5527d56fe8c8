package dev.tallowpay.node.map;

import dev.tallowpay.rpc.Tier;
import java.util.Set;

/** A host of the topology, and the tiers that it takes a share of. */
public record Machine(String name, String address, Set<Tier> tiers) {}
