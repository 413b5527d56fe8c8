package dev.tallowpay.node.map;

import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;

/**
 * One process's place in the cluster's map. A node that is moving has two: the one in force, and the one to come.
 *
 * @param host the name of its machine
 * @param generation for a store node, what tells it from earlier holders of its seat
 * @param spare whether it runs only when started by name
 */
public record Posting(
        Tier tier, int index, Stage stage, String host, String address, Ports ports, int generation, boolean spare) {
    public enum Stage {
        /** Has its ports, and may start. Nobody calls it. */
        PLANNED,
        /** A store node that is taking over a seat, and that the group knows of. */
        INCOMING,
        LISTED,
        /** Still listed, until the nodes that are to come have. */
        LEAVING
    }

    /** Only a gateway has an HTTP port. The others have 0. */
    public record Ports(int link, int admin, int http) {}

    public String name() {
        return tier.label() + "-" + index;
    }

    /** A store node's shard. */
    public int group() {
        return index / Roster.REPLICAS;
    }

    public boolean inForce() {
        return stage == Stage.LISTED || stage == Stage.LEAVING;
    }

    public boolean isSameNodeAs(Posting other) {
        return tier == other.tier && index == other.index;
    }

    public boolean isOn(Machine machine) {
        return host.equals(machine.name()) && address.equals(machine.address());
    }

    /** Whether one process can fill both, with no restart. */
    public boolean isSameProcessAs(Posting other) {
        return isSameNodeAs(other)
                && address.equals(other.address)
                && ports.equals(other.ports)
                && generation == other.generation;
    }

    public Posting withStage(Stage next) {
        return new Posting(tier, index, next, host, address, ports, generation, spare);
    }

    public Posting withMachine(Machine machine) {
        return new Posting(tier, index, stage, machine.name(), machine.address(), ports, generation, spare);
    }

    public Posting withPorts(Ports next) {
        return new Posting(tier, index, stage, host, address, next, generation, spare);
    }

    public Posting withGeneration(int next) {
        return new Posting(tier, index, stage, host, address, ports, next, spare);
    }

    public Posting withSpare(boolean next) {
        return new Posting(tier, index, stage, host, address, ports, generation, next);
    }
}
