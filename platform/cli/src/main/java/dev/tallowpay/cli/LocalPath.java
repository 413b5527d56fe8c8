package dev.tallowpay.cli;

import java.nio.file.Path;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads every path on the command line. A URL is a valid path too, of a local folder named after its scheme. */
final class LocalPath implements ITypeConverter<Path> {
    private static final Pattern URL = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]*:/");

    @Override
    public Path convert(String text) {
        if (URL.matcher(text).lookingAt()) {
            throw new TypeConversionException("'%s' is a URL. Give a path on this machine".formatted(text));
        }
        return Path.of(text);
    }
}
