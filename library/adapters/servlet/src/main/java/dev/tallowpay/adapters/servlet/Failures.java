package dev.tallowpay.adapters.servlet;

import jakarta.servlet.ServletRequest;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** The exceptions that a framework has caught, and left in a request under names of its own. */
final class Failures {
    private Failures() {}

    static List<Throwable> in(ServletRequest request) {
        return Collections.list(request.getAttributeNames()).stream()
                .map(request::getAttribute)
                .filter(Throwable.class::isInstance)
                .map(Throwable.class::cast)
                .flatMap(thrown -> Stream.concat(Stream.of(thrown), collectedIn(thrown)))
                .toList();
    }

    /** Spring collects what fails in a form, and names none of it as a cause. By reflection, to need no Spring. */
    private static Stream<Throwable> collectedIn(Throwable thrown) {
        try {
            return thrown.getClass().getMethod("getAllErrors").invoke(thrown) instanceof List<?> errors
                    ? errors.stream().flatMap(Failures::sourceOf)
                    : Stream.empty();
        } catch (ReflectiveOperationException noForm) {
            return Stream.empty();
        }
    }

    private static Stream<Throwable> sourceOf(Object error) {
        try {
            Object source = error.getClass().getMethod("unwrap", Class.class).invoke(error, Throwable.class);
            return source instanceof Throwable thrown ? Stream.of(thrown) : Stream.empty();
        } catch (ReflectiveOperationException noException) {
            return Stream.empty();
        }
    }
}
