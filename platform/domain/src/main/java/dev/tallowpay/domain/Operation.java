package dev.tallowpay.domain;

import dev.tallowpay.domain.Request.OperationCase;
import dev.tallowpay.rpc.Flow;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** What the tiers know of an operation besides how to do it: a row of {@link OperationTable}, which alone fills it in. */
public final class Operation {
    enum Kind {
        READ,
        /** Under an idempotency key, with a fingerprint. */
        KEYED_WRITE,
        /** Repeating it changes nothing, so it needs no key of its own. */
        IDEMPOTENT_WRITE
    }

    private final Kind kind;
    private final Flow flow;
    private final Set<Party> callers;
    private BiConsumer<Checks, RequestOrBuilder> check = (_, _) -> {};
    private Function<RequestOrBuilder, String> merchant = _ -> "";
    private ToIntFunction<RequestOrBuilder> lines = _ -> 1;
    private int format;
    private boolean changesAnOrder;

    Operation(Kind kind, Flow flow, Party... callers) {
        this.kind = kind;
        this.flow = flow;
        this.callers = Set.of(callers);
    }

    public static Operation of(OperationCase operation) {
        return OperationTable.row(operation);
    }

    public Flow flow() {
        return flow;
    }

    /** Whether it needs an idempotency key and a fingerprint. */
    public boolean keyed() {
        return kind == Kind.KEYED_WRITE;
    }

    public boolean writes() {
        return kind != Kind.READ;
    }

    /** Whether a caller of this kind may ask the gateway for it. */
    public boolean permits(Party caller) {
        return callers.contains(caller);
    }

    /** The storage format that must be in force, since earlier releases do not know the operation. 0 if all do. */
    public int format() {
        return format;
    }

    /** Whose products the request is about, for fairness among merchants. Empty if it counts as its caller's. */
    public String merchantOf(RequestOrBuilder request) {
        return merchant.apply(request);
    }

    /** What admission weighs the request by: the lines of a basket, or the entries of a page. */
    public int linesOf(RequestOrBuilder request) {
        return lines.applyAsInt(request);
    }

    /** Then it needs that order's history, which only the archive may have. */
    boolean changesAnOrder() {
        return changesAnOrder;
    }

    @Nullable
    String faultOf(RequestOrBuilder request) {
        Checks checks = new Checks();
        check.accept(checks, request);
        return checks.fault();
    }

    Operation checking(BiConsumer<Checks, RequestOrBuilder> check) {
        this.check = check;
        return this;
    }

    Operation withMerchant(Function<RequestOrBuilder, String> merchant) {
        this.merchant = merchant;
        return this;
    }

    Operation withLines(ToIntFunction<RequestOrBuilder> lines) {
        this.lines = lines;
        return this;
    }

    Operation since(int format) {
        this.format = format;
        return this;
    }

    Operation changingAnOrder() {
        changesAnOrder = true;
        return this;
    }
}
