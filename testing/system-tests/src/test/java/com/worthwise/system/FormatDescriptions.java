package com.worthwise.system;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.GeneratedMessage;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.ProtocolMessageEnum;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.worthwise.index.VectorCodec;
import com.worthwise.keyword.analysis.Analysis;
import com.worthwise.keyword.analysis.KeywordDocument;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.text.Chunker;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.rpc.Frame;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import java.lang.reflect.Field;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes what this build stores in each format: tables, message fields, and the output of the binary encoders. */
final class FormatDescriptions {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("com.worthwise");

    /** Patterns of class names below {@code com.worthwise}: those that declare tables, and the stored messages. */
    private record Sources(String tableOwnerPattern, String messagePattern, List<String> encoderNames) {}

    private static final Map<String, Sources> SOURCES_BY_FORMAT = Map.of(
            "record_file",
                    new Sources("", ".*\\.(ReplicaRecord|ReplicaManifest|ClusterDirectory|StringList)", List.of()),
            "write_ahead_log", new Sources("", ".*\\.(WalRecord|LogCommand|ControllerCommand)", List.of("chunks")),
            "controller_rows", new Sources("(consensus|control)\\..*", "control\\..*StateRow", List.of()),
            "log_rows",
                    new Sources(
                            "(consensus|log)\\..*",
                            "log\\..*(Row|CopyCursor)|.*\\.(PartitionDescriptor|TextDelta)",
                            List.of("key", "chunks")),
            "text_rows",
                    new Sources(
                            "store\\.(text\\.)?\\w+", ".*\\.(ReplicaCheckpoint|TextDelta)", List.of("key", "chunks")),
            "metadata_rows",
                    new Sources(
                            "store\\.(metadata\\.)?\\w+",
                            ".*\\.(ReplicaCheckpoint|MetadataRow)",
                            List.of("key", "chunks")),
            "vector_rows",
                    new Sources(
                            "(store|extent)\\.\\w+|vector\\..*",
                            ".*\\.(ReplicaCheckpoint|DocumentAccess)",
                            List.of("key", "chunks", "vector")));

    private FormatDescriptions() {}

    /** Returns no line for a format that only the upgrade fixtures cover. Names of fields are not stored, so none appears. */
    static SortedSet<String> describeFormat(String formatName) throws ReflectiveOperationException {
        Sources sources = SOURCES_BY_FORMAT.getOrDefault(formatName, new Sources("", "", List.of()));
        SortedSet<String> lines = new TreeSet<>();
        for (JavaClass type : CLASSES) {
            String name = type.getName().substring("com.worthwise.".length());
            if (name.matches(sources.messagePattern)
                    && type.tryGetMethod("getDescriptor").isPresent()) {
                describeMessage(
                        type.getSimpleName(),
                        (Descriptor) type.reflect().getMethod("getDescriptor").invoke(null),
                        lines);
            }
            for (JavaField field : type.getFields()) {
                if (field.getRawType().isEquivalentTo(Table.class)
                        && field.getModifiers().contains(JavaModifier.STATIC)
                        && name.matches(sources.tableOwnerPattern)) {
                    Field constant = field.reflect();
                    constant.setAccessible(true);
                    Table table = (Table) constant.get(null);
                    boolean hasBlobs = table.layout().name().matches("(LARGE|ARCHIVED)_VALUES");
                    lines.add("table " + table.name() + (hasBlobs ? " blobs" : ""));
                }
            }
        }
        sources.encoderNames.forEach(name -> lines.add("encoder " + name + " " + Arrays.hashCode(encodeSample(name))));
        return lines;
    }

    /** Returns a line for each message, enum and remote procedure, and for each encoder whose output nodes must agree on. */
    static SortedSet<String> describeProtocol() throws ReflectiveOperationException {
        SortedSet<String> lines = new TreeSet<>();
        for (JavaClass type : CLASSES) {
            if (type.isAssignableTo(ProtocolMessageEnum.class) || type.isAssignableTo(GeneratedMessage.class)) {
                lines.add(describeType(type.reflect().getMethod("getDescriptor").invoke(null)));
            }
            for (JavaField field : type.getFields()) {
                if (field.getRawType().isEquivalentTo(RpcMethod.class)
                        && field.getModifiers().contains(JavaModifier.STATIC)) {
                    Field constant = field.reflect();
                    constant.setAccessible(true);
                    RpcMethod<?, ?> method = (RpcMethod<?, ?>) constant.get(null);
                    lines.add("rpc " + method.id() + ": request=" + getMessageName(method.requestParser())
                            + " response=" + getMessageName(method.responseParser()));
                }
            }
        }
        for (Enum<?>[] values : List.<Enum<?>[]>of(RpcStatus.values(), Frame.Type.values())) {
            lines.add(formatLine(
                    "enum " + values[0].getDeclaringClass().getName(),
                    Stream.of(values).map(value -> value.ordinal() + "=" + value)));
        }
        for (String name : List.of("key", "chunks", "terms", "extended_terms", "vector")) {
            lines.add("encoder " + name + ": " + Arrays.hashCode(encodeSample(name)));
        }
        return lines;
    }

    private static String describeType(Object descriptor) {
        if (descriptor instanceof EnumDescriptor values) {
            return formatLine(
                    "enum " + values.getFullName(),
                    values.getValues().stream().map(value -> value.getNumber() + "=" + value.getName()));
        }
        Descriptor message = (Descriptor) descriptor;
        return formatLine(
                "message " + message.getFullName(),
                message.getFields().stream()
                        .map(field -> field.getNumber() + "="
                                + switch (field.getType()) {
                                    case MESSAGE -> field.getMessageType().getName();
                                    case ENUM -> field.getEnumType().getName();
                                    default -> field.getType().name();
                                }
                                + (field.isRepeated() ? "*" : "")));
    }

    private static String formatLine(String subject, Stream<String> facts) {
        return facts.collect(Collectors.joining(" ", subject + ": ", "")).strip();
    }

    private static String getMessageName(Parser<?> parser) {
        try {
            return ((Message) parser.parseFrom(new byte[0]))
                    .getDescriptorForType()
                    .getName();
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("an empty message is invalid", e);
        }
    }

    private static void describeMessage(String path, Descriptor message, SortedSet<String> lines) {
        SortedSet<String> fields = new TreeSet<>();
        for (FieldDescriptor field : message.getFields()) {
            String values = field.getType() == FieldDescriptor.Type.ENUM
                    ? field.getEnumType().getValues().stream()
                            .map(value -> value.getNumber())
                            .sorted()
                            .toList()
                            .toString()
                    : "";
            fields.add(field.getNumber() + "=" + field.getType() + values + (field.isRepeated() ? "*" : ""));
            if (field.getType() == FieldDescriptor.Type.MESSAGE
                    && !field.getMessageType().equals(message)) {
                describeMessage(path + "." + field.getNumber(), field.getMessageType(), lines);
            }
        }
        lines.add("message " + path + " " + String.join(" ", fields));
    }

    private static byte[] analyzeChunk(String title, String text, Analysis analysis) {
        return new KeywordDocument.Chunk(
                        KeywordDocument.TITLE_HASH,
                        KeywordDocument.analyzeTitle(title.getBytes(StandardCharsets.UTF_8), analysis),
                        () -> text.getBytes(StandardCharsets.UTF_8),
                        analysis)
                .analyzeTerms();
    }

    private static byte[] encodeSample(String encoderName) {
        Random random = new Random(1);
        return switch (encoderName) {
            case "key" -> {
                ByteString documentKey = Keys.createDocumentKey(Keys.createWorkspaceKey("workspace"), "document");
                yield TextDeltas.createRowKey(documentKey.toByteArray());
            }
            case "chunks" -> {
                String text = random.ints(5000, 0, 1000)
                        .mapToObj(word -> word < 20 ? ".\n\n" : " w" + word)
                        .collect(Collectors.joining());
                yield Chunker.splitText(text.getBytes(StandardCharsets.UTF_8))
                        .toBytes()
                        .toByteArray();
            }
            case "terms" ->
                analyzeChunk(
                        "Notes", "Running GitHubClient in C++ at the café: version 1.5, e-mail, 日本語", Analysis.BASIC);
            case "extended_terms" ->
                analyzeChunk(
                        "Notes on Http2Server",
                        "Running OAuth2Client.getUserNameById with sha256 and größe2 in v2 of GitHubClient",
                        Analysis.EXTENDED);
            case "vector" -> {
                float[] vector = new float[768];
                for (int index = 0; index < vector.length; index++) {
                    vector[index] = random.nextFloat() - 0.5f;
                }
                yield new VectorCodec(vector.length).encodeVector(vector);
            }
            default -> throw new IllegalArgumentException("unknown encoderName=" + encoderName);
        };
    }
}
