package dev.tallowpay.cluster.process;

import dev.tallowpay.node.Main;

/** The programs that are launched. Two go by name, since they are built on the code that launches them. */
public final class MainClasses {
    public static final String NODE = Main.class.getName();
    public static final String AGENT = "dev.tallowpay.cluster.agent.AgentMain";
    public static final String REHEARSAL = "dev.tallowpay.cluster.training.RehearsalMain";

    private MainClasses() {}
}
