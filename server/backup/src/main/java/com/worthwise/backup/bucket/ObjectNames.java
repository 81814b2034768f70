package com.worthwise.backup.bucket;

import com.worthwise.protocol.message.ObjectReference;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** The names of objects, relative to the backup's URL. */
public final class ObjectNames {
    public static final String MANIFEST_PREFIX = "manifests/";
    static final String WITNESS_PREFIX = "witness/";
    public static final String DATA_PREFIX = "data/";

    private static final long MAX_SEQUENCE = (1L << 40) - 1;
    private static final Pattern NAME =
            Pattern.compile("(manifests|witness)/[0-9a-f]{8}/[0-9a-f]{2}|data/[0-9a-f]{8}/[0-9a-f]{2}-[0-9a-f]{16}");

    private ObjectNames() {}

    /** Returns false for a file that someone else has put under the URL. */
    public static boolean isBackupObject(String name) {
        return NAME.matcher(name).matches();
    }

    public static String getManifestName(long sequence) {
        return MANIFEST_PREFIX + formatSequence(MAX_SEQUENCE - sequence);
    }

    static String getWitnessName(long sequence) {
        return WITNESS_PREFIX + formatSequence(MAX_SEQUENCE - sequence);
    }

    /** {@code name} is that of a manifest or a witness record. */
    static long parseSequence(String name) {
        return MAX_SEQUENCE - Long.parseLong(name.substring(name.indexOf('/')).replace("/", ""), 16);
    }

    public static String getDataName(ObjectReference object) {
        return getDataBound(object.getSequence()) + "-" + HexFormat.of().toHexDigits(object.getObjectId());
    }

    /** Returns a string that sorts after the data objects with a lower sequence, and before all others. */
    public static String getDataBound(long sequence) {
        return DATA_PREFIX + formatSequence(sequence);
    }

    private static String formatSequence(long sequence) {
        return HexFormat.of().toHexDigits((int) (sequence >> Byte.SIZE)) + "/"
                + HexFormat.of().toHexDigits((byte) sequence);
    }
}
