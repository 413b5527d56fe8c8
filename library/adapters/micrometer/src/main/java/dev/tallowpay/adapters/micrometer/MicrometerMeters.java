package dev.tallowpay.adapters.micrometer;

import dev.tallowpay.overload.service.Meters;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tag;
import io.micrometer.core.instrument.Tags;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleSupplier;

/** Puts the metrics of any guard into a Micrometer registry, such as Spring Boot's. */
public final class MicrometerMeters implements Meters {
    private final MeterRegistry registry;

    public MicrometerMeters(MeterRegistry registry) {
        this.registry = registry;
    }

    @Override
    public Runnable counter(String name, Map<String, String> tags) {
        return registry.counter(name, tagsOf(tags))::increment;
    }

    @Override
    public void gauge(String name, Map<String, String> tags, DoubleSupplier value) {
        // Micrometer keeps the first gauge with an id, and ignores the others.
        registry.removeByPreFilterId(new Meter.Id(name, Tags.of(tagsOf(tags)), null, null, Meter.Type.GAUGE));
        Gauge.builder(name, value::getAsDouble).tags(tagsOf(tags)).register(registry);
    }

    private static List<Tag> tagsOf(Map<String, String> tags) {
        return tags.entrySet().stream()
                .map(tag -> Tag.of(tag.getKey(), tag.getValue()))
                .toList();
    }
}
