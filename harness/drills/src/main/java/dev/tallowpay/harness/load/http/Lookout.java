package dev.tallowpay.harness.load.http;

import dev.tallowpay.client.connection.Home;
import dev.tallowpay.overload.StandbySetting;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One real standby connection, which hears of one gateway for many devices. If it is lost, they hear nothing more: a real
 * device replaces its own only after minutes.
 */
public final class Lookout {
    /** As the client has, to find a gateway in another zone. */
    private static final int DIALS = 3;

    private static final long RENEW_NANOS = TimeUnit.MINUTES.toNanos(4);

    private final List<Gateway> gateways;
    private final int watched;
    private final RandomGenerator random;
    private final Consumer<Lookout> onNews;
    private @Nullable Http2Connection connection;
    private int dialsLeft = DIALS;
    private int post;
    private int postName;
    private long askAt;
    private int unfitName;
    private long newsAt;

    public Lookout(List<Gateway> gateways, int watched, RandomGenerator random, Consumer<Lookout> onNews) {
        this.gateways = gateways;
        this.watched = watched;
        this.random = random;
        this.onNews = onNews;
        newsAt = System.nanoTime();
    }

    /** The gateway that gives the news. */
    public int post() {
        return post;
    }

    /** The watched gateway's name while it is unfit, and otherwise 0. */
    public int unfitName() {
        return unfitName;
    }

    /** When that last changed. */
    public long newsAt() {
        return newsAt;
    }

    /** To be called at the end of every tick. */
    public void flush(long now) {
        int name = gateways.get(watched).name();
        if (name == 0 || gateways.size() == 1) {
            return;
        }
        Http2Connection open = connection;
        if (open == null) {
            dialsLeft--;
            post = Home.another(watched, gateways.size(), random);
            postName = 0;
            askAt = now;
            connection = gateways.get(post).dialApart(this::heard);
            return;
        }
        if (postName != 0 && dialsLeft > 0 && !StandbySetting.apart(name, postName)) {
            open.leave();
            connection = null;
        } else if (postName != 0 && now - askAt >= 0 && unfitName == 0 && open.open()) {
            askAt = now + RENEW_NANOS;
            open.askForNews(name, now);
        }
        open.flush(now);
    }

    private void heard(Http2Settings settings) {
        postName = settings.getOrDefault(StandbySetting.NAME, (long) postName).intValue();
        Long unfit = settings.get(StandbySetting.UNFIT);
        if (unfit != null) {
            unfitName = unfit.intValue();
            newsAt = System.nanoTime();
            onNews.accept(this);
        }
    }
}
