package dev.tallowpay.client.http;

import dev.tallowpay.client.connection.Welcome;
import dev.tallowpay.overload.RetryPlan;
import dev.tallowpay.overload.StandbySetting;
import io.netty.handler.codec.http2.DefaultHttp2SettingsFrame;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2SettingsAckFrame;
import io.netty.handler.codec.http2.Http2SettingsFrame;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** One connection's questions for room. A gateway gives its answer as a setting of its own, and then acknowledges ours. */
final class Questions {
    /** The first acknowledgement is for the settings that opened the connection. */
    private final Queue<CompletableFuture<Welcome>> open = new ArrayDeque<>(List.of(new CompletableFuture<>()));

    private Welcome said = Welcome.UNSAID;

    /** Returns the frame to send. */
    Http2SettingsFrame ask(CompletableFuture<Welcome> reply) {
        return frame(RetryPlan.ROOM_SETTING, 1, reply);
    }

    /** It is acknowledged as a question is. */
    Http2SettingsFrame askForNews(int name) {
        return frame(StandbySetting.NAME, name, new CompletableFuture<>());
    }

    private Http2SettingsFrame frame(char setting, int value, CompletableFuture<Welcome> reply) {
        open.add(reply);
        var question = new Http2Settings();
        question.put(setting, Long.valueOf(Integer.toUnsignedLong(value)));
        return new DefaultHttp2SettingsFrame(question);
    }

    static boolean isAnswer(Http2SettingsFrame frame) {
        return frame.settings().containsKey(RetryPlan.ROOM_SETTING)
                || frame.settings().containsKey(StandbySetting.UNFIT);
    }

    void read(Object frame) {
        if (frame instanceof Http2SettingsFrame theirs) {
            Long room = theirs.settings().get(RetryPlan.ROOM_SETTING);
            if (room != null) {
                said = room == 0 ? Welcome.NO_ROOM : Welcome.ROOM;
            }
        } else if (frame instanceof Http2SettingsAckFrame && !open.isEmpty()) {
            Welcome welcome = said;
            said = Welcome.UNSAID;
            open.remove().complete(welcome);
        }
    }

    void closed() {
        while (!open.isEmpty()) {
            open.remove().complete(Welcome.CLOSED);
        }
    }
}
