package dev.tallowpay.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.client.SilenceModel.Design;
import dev.tallowpay.client.SilenceModel.Fault;
import dev.tallowpay.client.SilenceModel.Figures;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SilenceTest {
    @ParameterizedTest
    @EnumSource
    void howeverManyGatewaysAreSilentTheReturnFitsTheBound(Fault fault) {
        for (int gateways : new int[] {1, 2, 3, 6}) {
            for (int silent = 1; silent <= gateways; silent++) {
                Figures figures = new SilenceModel(Design.SURVEY, fault, gateways, silent, 165, silent).run();
                Figures usual = new SilenceModel(Design.SURVEY, fault, gateways, silent, 30, silent).run();

                assertThat(figures.worstRatio())
                        .as("%d of %d", silent, gateways)
                        .isLessThan(1.1);
                assertThat(figures.finished()).as("%d of %d", silent, gateways).isGreaterThan(0.99);
                // A book that was full before the silence leaves this much.
                assertThat(usual.worstRatio())
                        .as("%d of %d within 30 s", silent, gateways)
                        .isLessThan(1.045);

                assertThat(new SilenceModel(Design.SURVEY, fault, gateways, silent, 90, silent)
                                .run()
                                .finished())
                        .as("%d of %d within 90 s", silent, gateways)
                        .isGreaterThan(silent == 1 && gateways > 1 ? 0.99 : 0.5);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void theCallersOfOneSilentGatewayAllFinishWithinThirtySeconds(Fault fault) {
        assertThat(new SilenceModel(Design.SURVEY, fault, 40, 1, 30, 1).run().finished())
                .isEqualTo(1);
        assertThat(new SilenceModel(Design.SURVEY, fault, 2, 1, 90, 1).run().finished())
                .isEqualTo(1);
        assertThat(new SilenceModel(Design.SPREAD, fault, 40, 1, 30, 1).run().finished())
                .isLessThan(0.5);
    }
}
