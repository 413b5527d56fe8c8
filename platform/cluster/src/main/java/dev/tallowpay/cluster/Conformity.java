package dev.tallowpay.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallowpay.files.RotatingKey;
import dev.tallowpay.node.KeyPrints;
import dev.tallowpay.node.ReplacedKeys;
import dev.tallowpay.node.Terms;
import dev.tallowpay.rpc.ConsoleClient;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;

/**
 * Compares a folder's secrets and terms with those of running nodes: on each host, one gateway and one other. Nodes that
 * differ in more than the token key refuse each other anyway; this finds out why. A silent node has no opinion.
 */
public final class Conformity {
    private static final Duration PATIENCE = Duration.ofMillis(500);
    private static final Duration DISK_PATIENCE = Duration.ofSeconds(3);
    private static final String CERTIFICATES = "certificate authority";
    private static final String LINK_KEY = "link.key";
    private static final String TOKEN_KEY = "token.key";

    /**
     * @param difference empty if the witness agrees in this matter
     * @param skipped whether it differs only because a rotation went on without its host, as one may
     */
    private record Finding(Slot witness, String matter, String difference, boolean skipped) {
        Finding(Slot witness, String matter, String difference) {
            this(witness, matter, difference, false);
        }

        boolean agrees() {
            return difference.isEmpty();
        }

        String describe() {
            return "%s on host %s runs with %s"
                    .formatted(witness.name(), witness.host().name(), difference);
        }
    }

    private final Cluster cluster;
    private final Folder folder;

    public Conformity(Cluster cluster) {
        this.cluster = cluster;
        this.folder = new Folder(cluster.dir());
    }

    /** One line for each. */
    public List<String> differences() {
        return describe(findings());
    }

    /** The {@link #differences} that the cluster cannot serve with. */
    List<String> conflicts() {
        return describe(countedFindings());
    }

    private List<Finding> countedFindings() {
        return findings().stream().filter(finding -> !finding.skipped()).toList();
    }

    private static List<String> describe(List<Finding> findings) {
        return findings.stream()
                .filter(finding -> !finding.agrees())
                .map(Finding::describe)
                .toList();
    }

    /** Throws if the folder is alone with some setting. One wrong host must not keep the others from starting nodes. */
    public void requireSupport() {
        List<Finding> findings = countedFindings();
        for (Finding finding : findings) {
            if (findings.stream()
                    .noneMatch(other -> other.agrees() && other.matter().equals(finding.matter()))) {
                throw new InputException(
                        folder.dir() + " does not fit the nodes that are running: " + finding.describe()
                                + ". Put back the file that they started with, or run 'down' on every host");
            }
        }
    }

    /**
     * What the gateways that answer make of the folder's token keys.
     *
     * @param accepted the fingerprints of the keys that any of them accepts
     * @param fit false if some answer, and the folder's keys could serve beside none
     * @param same whether every host's gateway answered, and accepts exactly the folder's keys
     */
    public record GatewayKeys(Set<String> accepted, boolean fit, boolean same) {}

    public GatewayKeys tokenKeysOfGateways() {
        List<Slot> gateways = gatewayWitnesses();
        Collection<JsonNode> answers = memberships(gateways).values();
        List<String> own = tokenKeys().accepted();
        return new GatewayKeys(
                answers.stream().flatMap(answer -> tokenKeysIn(answer).stream()).collect(Collectors.toSet()),
                answers.isEmpty() || answers.stream().anyMatch(this::tokenKeysFit),
                !answers.isEmpty()
                        && answers.size() == gateways.size()
                        && answers.stream()
                                .allMatch(answer -> tokenKeysIn(answer).equals(own)));
    }

    /** The fingerprints of the token keys that rotations have replaced, on any host that answers. Release 0.4.0 names none. */
    public Set<String> replacedTokenKeys() {
        return answers(witnesses(), DISK_PATIENCE, "replaced-token-keys").values().stream()
                .flatMap(answer -> answer.path("replaced").valueStream())
                .map(JsonNode::asText)
                .collect(Collectors.toSet());
    }

    /**
     * Those of these replicas that are silent, or have missed a rotation of the token key. The gateways are asked too,
     * since this folder may have missed it as well.
     */
    public List<Slot> withoutTokenKey(List<Slot> replicas) {
        List<Slot> gateways = gatewayWitnesses();
        Map<Slot, JsonNode> answers =
                answers(Stream.concat(gateways.stream(), replicas.stream()).toList(), DISK_PATIENCE, "membership");
        Set<String> lasting = gateways.stream()
                .flatMap(gateway -> Stream.ofNullable(answers.get(gateway)))
                .flatMap(answer -> tokenKeysIn(answer).stream()
                        .filter(key ->
                                !key.equals(answer.path(TOKEN_KEY + ".previous").asText())))
                .collect(Collectors.toSet());
        return replicas.stream()
                .filter(replica -> {
                    JsonNode theirs = answers.get(replica);
                    return theirs == null || hasMissedRotation(replica, theirs, lasting);
                })
                .toList();
    }

    /** @param lasting the keys that gateways accept and are not about to retire; empty if none has answered */
    private boolean hasMissedRotation(Slot replica, JsonNode theirs, Set<String> lasting) {
        return speaksForTokenKey(replica, theirs)
                && (wasSkipped(replica, theirs)
                        || (!lasting.isEmpty() && tokenKeysIn(theirs).stream().noneMatch(lasting::contains)));
    }

    /** One line for each host whose gateways have an old token key that this folder has retired. */
    public List<String> missedRetirements() {
        // No gateway speaks for its host: it may be down, or have started since and let go of the key.
        List<Slot> gateways = cluster.slotsWithArrivals().stream()
                .filter(slot -> slot.tier() == Tier.GATEWAY)
                .filter(slot -> !cluster.isLocal(slot) || cluster.pid(slot).isPresent())
                .toList();
        Map<Slot, JsonNode> answers = memberships(gateways);
        return gateways.stream()
                .filter(slot -> answers.containsKey(slot) && hasMissedRetirement(answers.get(slot)))
                .collect(Collectors.toMap(Slot::host, slot -> slot, (first, _) -> first))
                .values()
                .stream()
                .map(slot ->
                        "%s on host %s still accepts a token key that was retired here; run 'rotate token --retire' there"
                                .formatted(slot.name(), slot.host().name()))
                .sorted()
                .toList();
    }

    private boolean hasMissedRetirement(JsonNode membership) {
        String outgoing = membership.path(TOKEN_KEY + ".previous").asText();
        return !outgoing.isEmpty()
                && tokenKeysFit(membership)
                && !tokenKeys().accepted().contains(outgoing);
    }

    private List<Slot> gatewayWitnesses() {
        return witnesses().stream().filter(slot -> slot.tier() == Tier.GATEWAY).toList();
    }

    private Map<Slot, JsonNode> memberships(List<Slot> slots) {
        return answers(slots, PATIENCE, "membership");
    }

    /** Of those that answer. */
    private Map<Slot, JsonNode> answers(List<Slot> slots, Duration patience, String command) {
        if (slots.isEmpty()) {
            return Map.of();
        }
        Consoles consoles = new Consoles(cluster);
        return Consoles.each(slots, slot -> {
                    try {
                        return Stream.of(Map.entry(slot, consoles.ask(slot, patience, command)));
                    } catch (IOException silent) {
                        return Stream.<Map.Entry<Slot, JsonNode>>empty();
                    }
                })
                .stream()
                .flatMap(answer -> answer)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private boolean tokenKeysFit(JsonNode membership) {
        return tokenKeys()
                .fit(
                        tokenKeysIn(membership),
                        membership.path(TOKEN_KEY + ".previous").asText());
    }

    private static List<String> tokenKeysIn(JsonNode membership) {
        return List.of(membership.path(TOKEN_KEY).asText().split(" ", -1));
    }

    /** As {@link #requireSupport}, for a change of shape, which may give a gateway to a host that has had no use for its token key. */
    public void requireSupportForChange() {
        requireSupport();
        if (tokenKeyInDoubt() && !tokenKeysOfGateways().fit()) {
            throw new InputException(
                    folder.dir()
                            + " lacks the token key that the gateways use. Copy the token.key files of a gateway's host there first");
        }
    }

    /** Whether this host uses no token key, and may have been left with an old one by release 0.4.0. */
    boolean tokenKeyInDoubt() {
        return cluster.localSlots().stream().noneMatch(slot -> slot.tier() == Tier.GATEWAY)
                && !Secrets.isTokenKeyVouchedFor(folder);
    }

    private List<Finding> findings() {
        List<Slot> witnesses = witnesses();
        if (witnesses.isEmpty()) {
            return List.of();
        }
        Consoles consoles = new Consoles(cluster);
        return Consoles.each(witnesses, witness -> hear(consoles, witness)).stream()
                .flatMap(List::stream)
                .toList();
    }

    private List<Slot> witnesses() {
        return List.copyOf(cluster.slots().stream()
                .filter(slot -> cluster.isLocal(slot) ? cluster.pid(slot).isPresent() : !slot.spare())
                .collect(Collectors.toMap(
                        slot -> List.of(slot.host(), slot.tier() == Tier.GATEWAY), slot -> slot, (first, _) -> first))
                .values());
    }

    private List<Finding> hear(Consoles consoles, Slot witness) {
        try {
            return compare(witness, consoles.ask(witness, PATIENCE, "membership"));
        } catch (ConsoleClient.StrangerException e) {
            return List.of(new Finding(witness, LINK_KEY, "another " + LINK_KEY));
        } catch (IOException e) {
            boolean untrusted = e instanceof SSLException && e.getCause() instanceof CertificateException;
            return untrusted ? List.of(new Finding(witness, CERTIFICATES, "another " + CERTIFICATES)) : List.of();
        }
    }

    private List<Finding> compare(Slot witness, JsonNode theirs) {
        List<Finding> findings =
                new ArrayList<>(List.of(new Finding(witness, CERTIFICATES, ""), new Finding(witness, LINK_KEY, "")));
        if (speaksForTokenKey(witness, theirs) && !tokenKeyInDoubt()) {
            findings.add(
                    tokenKeysFit(theirs)
                            ? new Finding(witness, TOKEN_KEY, "")
                            : new Finding(witness, TOKEN_KEY, "another " + TOKEN_KEY, wasSkipped(witness, theirs)));
        }
        terms().forEach((name, ours) -> {
            String value = theirs.path("terms").path(name).asText();
            findings.add(new Finding(witness, name, value.equals(ours) ? "" : name + " " + value + ", not " + ours));
        });
        return findings;
    }

    private static boolean speaksForTokenKey(Slot witness, JsonNode theirs) {
        return theirs.has(TOKEN_KEY)
                && (witness.tier() == Tier.GATEWAY
                        || !theirs.path(TOKEN_KEY + ".in_doubt").asBoolean());
    }

    private boolean wasSkipped(Slot witness, JsonNode theirs) {
        return witness.tier() != Tier.GATEWAY
                && !tokenKeysIn(theirs).contains(tokenKeys().current())
                && new ReplacedKeys(folder.tokenKey()).read().stream().anyMatch(tokenKeysIn(theirs)::contains);
    }

    private KeyPrints tokenKeys() {
        try {
            return KeyPrints.of(new RotatingKey(folder.tokenKey()));
        } catch (IOException e) {
            throw new InputException("cannot use a key: " + e.getMessage());
        }
    }

    private Map<String, String> terms() {
        Topology topology = cluster.topology();
        return Terms.of(topology.openingCredit(), cluster.slotTable().foundingShards(), Secrets.salt(folder));
    }
}
