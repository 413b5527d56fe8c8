package dev.tallowpay.gateway.oidc;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FairQueueTest {
    private final FairQueue<String> queue = new FairQueue<>(100);

    @Test
    void aNewcomerTakesAFloodsPlaceAndWaitsForOneOfItsItems() throws InterruptedException {
        for (int i = 0; i < 100; i++) {
            assertThat(queue.offer("flood", "bad " + i)).isNull();
        }

        assertThat(queue.offer("flood", "more")).isEqualTo("more");
        assertThat(queue.offer("shopper", "good")).isEqualTo("bad 99");
        assertThat(queue.offer("flood", "more")).isEqualTo("more");
        assertThat(queue.poll(0)).isEqualTo("bad 0");
        assertThat(queue.poll(0)).isEqualTo("good");
    }

    @Test
    void amongEqualsTheLatestIsRefused() throws InterruptedException {
        for (int i = 0; i < 100; i++) {
            assertThat(queue.offer(i, "item " + i)).isNull();
        }

        assertThat(queue.offer(100, "last")).isEqualTo("last");
        for (int i = 0; i < 100; i++) {
            assertThat(queue.poll(0)).isEqualTo("item " + i);
        }
        assertThat(queue.poll(0)).isNull();
    }
}
