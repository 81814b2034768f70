package com.worthwise.launcher;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** The value of one {@code --set KEY=VALUE}. An option of type {@code Map} would hide a repeated key. */
public record SettingArgument(String key, String value) {
    public static final class Converter implements ITypeConverter<SettingArgument> {
        @Override
        public SettingArgument convert(String text) {
            String[] parts = text.split("=", 2);
            if (parts.length < 2) {
                throw new TypeConversionException("expected KEY=VALUE, but was '" + text + "'");
            }
            return new SettingArgument(parts[0], parts[1]);
        }
    }

    /** Throws {@link IllegalArgumentException} if two of {@code arguments} have the same key. */
    public static Map<String, String> toMap(List<SettingArgument> arguments) {
        Map<String, String> values = new TreeMap<>();
        for (SettingArgument argument : arguments) {
            if (values.put(argument.key, argument.value) != null) {
                throw new IllegalArgumentException("setting " + argument.key + " appears twice in --set");
            }
        }
        return values;
    }
}
