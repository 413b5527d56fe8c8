package dev.tallowpay.store.replica;

import java.lang.System.Logger.Level;

/**
 * A replica that has failed halfway through a step no longer knows its own state, and one that carried on
 * might spread the damage. It ends the process; the other two serve, and a restart recovers from the disk.
 */
final class Fatal {
    private static final System.Logger LOG = System.getLogger(Fatal.class.getName());
    private static final int EXIT_CODE = 70;

    private Fatal() {}

    static void ifThrows(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException | Error e) {
            try {
                LOG.log(Level.ERROR, "The replica cannot continue", e);
            } finally {
                Runtime.getRuntime().halt(EXIT_CODE);
            }
        }
    }
}
