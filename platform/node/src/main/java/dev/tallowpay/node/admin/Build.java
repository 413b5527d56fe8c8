package dev.tallowpay.node.admin;

import java.util.Objects;

/** Which program this is. */
public final class Build {
    /** Such as {@code 0.5.1+309f02a3}. The launcher script works out the part after the plus, and Maven puts it in this jar. */
    public static final String VERSION =
            Objects.requireNonNullElse(Build.class.getPackage().getImplementationVersion(), "unknown");

    private Build() {}
}
