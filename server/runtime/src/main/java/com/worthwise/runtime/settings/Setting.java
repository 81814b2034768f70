package com.worthwise.runtime.settings;

import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The declaration of one setting, from which validation and the reference page are derived.
 *
 * @param acceptedValues describes the valid values, for error messages and the reference
 * @param parser throws {@link IllegalArgumentException} for an invalid value
 */
public record Setting<T>(
        String key, String defaultValue, String acceptedValues, String description, Function<String, T> parser) {
    private static final Pattern QUANTITY = Pattern.compile("(\\d{1,12})\\s*([A-Za-z]*)");
    private static final Map<String, Long> MILLIS_BY_UNIT =
            Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
    private static final Map<String, Long> BYTES_BY_UNIT =
            Map.of("", 1L, "b", 1L, "kib", 1L << 10, "mib", 1L << 20, "gib", 1L << 30, "tib", 1L << 40);

    public static Setting<String> ofString(String key, String defaultValue, String description) {
        return new Setting<>(key, defaultValue, "text", description, text -> text);
    }

    public static Setting<Boolean> ofBoolean(String key, boolean defaultValue, String description) {
        return new Setting<>(key, Boolean.toString(defaultValue), "true or false", description, text -> {
            requireValid(text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"));
            return Boolean.parseBoolean(text);
        });
    }

    public static Setting<Integer> ofInteger(String key, int defaultValue, int min, int max, String description) {
        Setting<Long> setting = ofLong(key, defaultValue, min, max, description);
        return new Setting<>(
                key, setting.defaultValue, setting.acceptedValues, description, setting.parser.andThen(Long::intValue));
    }

    public static Setting<Long> ofLong(String key, long defaultValue, long min, long max, String description) {
        String accepted =
                max == Long.MAX_VALUE ? "an integer of at least " + min : "an integer from " + min + " to " + max;
        return new Setting<>(key, Long.toString(defaultValue), accepted, description, text -> {
            long value = Long.parseLong(text);
            requireValid(value >= min && value <= max);
            return value;
        });
    }

    /** Declares a duration, written like {@code 200ms}, {@code 5s}, {@code 30m} or {@code 1h}. */
    public static Setting<Duration> ofDuration(String key, String defaultValue, String description) {
        return new Setting<>(key, defaultValue, "a duration in ms, s, m or h", description, Setting::parseDuration);
    }

    /** Declares a size in bytes, written like {@code 4096}, {@code 64MiB} or {@code 2GiB}. */
    public static Setting<Long> ofSize(String key, String defaultValue, String description) {
        return new Setting<>(key, defaultValue, "a size in B, KiB, MiB, GiB or TiB", description, Setting::parseSize);
    }

    /** Parses a size such as {@code 64MiB}, or throws {@link IllegalArgumentException}. */
    public static long parseSize(String text) {
        return parseQuantity(text, BYTES_BY_UNIT);
    }

    /** Parses a duration such as {@code 200ms}, or throws {@link IllegalArgumentException}. */
    public static Duration parseDuration(String text) {
        return Duration.ofMillis(parseQuantity(text, MILLIS_BY_UNIT));
    }

    T parseValue(String text) {
        try {
            return parser.apply(text.strip());
        } catch (IllegalArgumentException | ArithmeticException e) {
            throw new IllegalArgumentException(
                    "invalid value \"" + text + "\" for setting " + key + ": expected " + acceptedValues, e);
        }
    }

    private static long parseQuantity(String text, Map<String, Long> factorsByUnit) {
        Matcher matcher = QUANTITY.matcher(text);
        Long factor = matcher.matches() ? factorsByUnit.get(matcher.group(2).toLowerCase(Locale.ROOT)) : null;
        if (factor == null) {
            throw new IllegalArgumentException("\"" + text + "\" is not an integer followed by a known unit");
        }
        return Math.multiplyExact(Long.parseLong(matcher.group(1)), factor);
    }

    private static void requireValid(boolean valid) {
        if (!valid) {
            throw new IllegalArgumentException("value is out of range");
        }
    }
}
