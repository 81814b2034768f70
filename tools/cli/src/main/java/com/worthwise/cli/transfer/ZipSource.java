package com.worthwise.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import java.util.zip.ZipException;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.compress.archivers.zip.ZipMethod;
import org.apache.commons.io.input.ChecksumInputStream;

/** The pages in a zip archive. If it holds nothing but further archives, as a large export of Notion does, those in these. */
final class ZipSource implements ImportSource {
    private static final int END_RECORD_BYTES = 22;
    /** In a local header. The length of the extra field follows, and then the name. */
    private static final int LOCAL_NAME_LENGTH_OFFSET = 26;
    /** The Zip64 end record and its locator. */
    private static final int ZIP64_END_BYTES = 76;
    /** Covers the end records and the longest comment. */
    private static final int MAX_TAIL_BYTES = 65 << 10;

    private final Path file;
    private final Charset nameEncoding;
    private final PageFiles pages;

    ZipSource(Path file, Charset encoding, String workspaceId, String idPrefix) {
        this.file = file;
        nameEncoding = encoding.equals(UTF_8) ? Charset.forName("IBM437") : encoding;
        pages = new PageFiles(workspaceId, encoding, idPrefix);
    }

    @Override
    public long measureInput() throws IOException {
        return Files.size(file);
    }

    @Override
    public void readRecords(Consumer<ImportRecord> uploader, ImportReport report) {
        readArchive(file, file.toString(), uploader, report);
    }

    private void readArchive(
            Path archiveFile, String archiveLocation, Consumer<ImportRecord> uploader, ImportReport report) {
        try (ZipFile archive = openArchive(archiveFile);
                RandomAccessFile headers = new RandomAccessFile(archiveFile.toFile(), "r")) {
            List<ZipArchiveEntry> entries = Collections.list(archive.getEntries());
            if (archive.getFirstLocalFileHeaderOffset() > 0 && startsWithEntry(archiveFile)) {
                throw new ZipException("it is truncated or concatenated: its central directory omits the first entry");
            }
            if (!hasEntryCount(archiveFile, entries.size())) {
                report.recordFailure(
                        archiveLocation,
                        "the central directory of the zip archive is damaged, so files after entry " + entries.size()
                                + " are not imported");
            }
            boolean hasParts = archiveFile.equals(file)
                    && entries.stream()
                            .map(ZipSource::getPath)
                            .allMatch(path -> isDirectory(path)
                                    || PageFiles.isHidden(path)
                                    || path.toLowerCase(Locale.ROOT).endsWith(".zip"));
            for (ZipArchiveEntry entry : entries) {
                String path = getPath(entry);
                String location = archiveLocation + "/" + path;
                if (!hasEqualLocalName(headers, entry)) {
                    report.recordFailure(
                            location,
                            "the zip archive is damaged: this name in its central directory differs from the entry's local header");
                    continue;
                }
                if (isDirectory(path)) {
                    continue;
                }
                if (hasParts && !PageFiles.isHidden(path)) {
                    readPart(archive, entry, location, uploader, report);
                } else if (PageFiles.isPage(path) && !entry.isUnixSymlink()) {
                    pages.readFile(location, path, entry.getCompressedSize(), () -> openEntry(archive, entry), report)
                            .ifPresent(uploader);
                } else {
                    report.recordSkip(location, PageFiles.isHidden(path));
                }
            }
        } catch (IOException e) {
            reportUnreadable(archiveLocation, e, report);
        }
    }

    private ZipFile openArchive(Path archiveFile) throws IOException {
        try {
            return ZipFile.builder()
                    .setPath(archiveFile)
                    .setCharset(nameEncoding)
                    .get();
        } catch (IllegalArgumentException e) {
            // The library seeks to a Zip64 offset without checking its sign.
            throw new ZipException("it has an invalid offset or size (" + e + ")");
        }
    }

    private static boolean isDirectory(String path) {
        return path.isEmpty() || path.endsWith("/");
    }

    /** Without the outer end record, the library finds that of an inner archive, and takes all before it for a preamble. */
    private static boolean startsWithEntry(Path archiveFile) throws IOException {
        try (InputStream input = Files.newInputStream(archiveFile)) {
            return new String(input.readNBytes(4), StandardCharsets.ISO_8859_1).equals("PK\3\4");
        }
    }

    /** Compares with the end record. The library does not, and ends its list at the first damaged header. */
    private static boolean hasEntryCount(Path archiveFile, int entryCount) throws IOException {
        byte[] tail;
        try (InputStream input = Files.newInputStream(archiveFile)) {
            input.skipNBytes(Math.max(0, Files.size(archiveFile) - MAX_TAIL_BYTES));
            tail = input.readAllBytes();
        }
        String signatures = new String(tail, StandardCharsets.ISO_8859_1);
        ByteBuffer fields = ByteBuffer.wrap(tail).order(ByteOrder.LITTLE_ENDIAN);
        int endOffset = signatures.lastIndexOf("PK\5\6", tail.length - END_RECORD_BYTES);
        // Some archivers store the count modulo 2^16.
        short declaredCount = fields.getShort(endOffset + 10);
        if (declaredCount != -1) {
            return declaredCount == (short) entryCount;
        }
        int zip64Offset = signatures.lastIndexOf("PK\6\6", endOffset - ZIP64_END_BYTES);
        return zip64Offset < 0 ? entryCount >= 0xFFFF : fields.getLong(zip64Offset + 32) == entryCount;
    }

    /**
     * No checksum covers a name, and the library ignores its second copy. Some archivers write the copies in different code pages,
     * or with different separators, so only the other ASCII characters are compared.
     */
    private static boolean hasEqualLocalName(RandomAccessFile archiveFile, ZipArchiveEntry entry) throws IOException {
        archiveFile.seek(entry.getLocalHeaderOffset() + LOCAL_NAME_LENGTH_OFFSET);
        byte[] localName = new byte[Short.toUnsignedInt(Short.reverseBytes(archiveFile.readShort()))];
        archiveFile.skipBytes(Short.BYTES);
        archiveFile.readFully(localName);
        return normalizeRawName(localName).equals(normalizeRawName(entry.getRawName()));
    }

    private static String normalizeRawName(byte[] name) {
        return new String(name, StandardCharsets.ISO_8859_1).replace('\\', '/').replaceAll("\\P{ASCII}+", "?");
    }

    private static void reportUnreadable(String location, IOException error, ImportReport report) {
        Throwable cause = Objects.requireNonNullElse(error.getCause(), error);
        String reason = cause instanceof EOFException
                ? "it is truncated, or a length in it is damaged"
                : Objects.requireNonNullElse(cause.getMessage(), cause.toString());
        report.recordFailure(location, "cannot read the zip archive: " + reason);
    }

    private void readPart(
            ZipFile archive,
            ZipArchiveEntry entry,
            String location,
            Consumer<ImportRecord> uploader,
            ImportReport report)
            throws IOException {
        Path part = Files.createTempFile("worthwise-import-", ".zip");
        try (InputStream content = openEntry(archive, entry);
                OutputStream output = Files.newOutputStream(part)) {
            content.transferTo(output);
            readArchive(part, location, uploader, report);
        } catch (IOException e) {
            reportUnreadable(location, e, report);
        } finally {
            Files.delete(part);
        }
    }

    /** The library does not verify checksums. */
    private static InputStream openEntry(ZipFile archive, ZipArchiveEntry entry) throws IOException {
        // The library would throw NoClassDefFoundError.
        if (entry.getMethod() == ZipMethod.XZ.getCode()) {
            throw new ZipException("the compression method XZ is not supported; unpack the archive first");
        }
        return ChecksumInputStream.builder()
                .setInputStream(archive.getInputStream(entry))
                .setChecksum(new CRC32())
                .setCountThreshold(entry.getSize())
                .setExpectedChecksumValue(entry.getCrc())
                .get();
    }

    /** macOS writes UTF-8 without declaring it, and PowerShell separates directories with backslashes. */
    private static String getPath(ZipArchiveEntry entry) {
        ByteString rawName = ByteString.copyFrom(entry.getRawName());
        boolean hasUnicodeField = entry.getNameSource() == ZipArchiveEntry.NameSource.UNICODE_EXTRA_FIELD;
        String name = rawName.isValidUtf8() && !hasUnicodeField ? rawName.toStringUtf8() : entry.getName();
        return name.replace('\\', '/').replaceFirst("^(\\.?/)+", "");
    }
}
