package dev.tallowpay.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.cluster.agent.AgentMain;
import dev.tallowpay.cluster.training.RehearsalMain;
import org.junit.jupiter.api.Test;

class MainClassesTest {
    @Test
    void theNamesAreThoseOfThePrograms() {
        assertThat(MainClasses.AGENT).isEqualTo(AgentMain.class.getName());
        assertThat(MainClasses.REHEARSAL).isEqualTo(RehearsalMain.class.getName());
    }
}
