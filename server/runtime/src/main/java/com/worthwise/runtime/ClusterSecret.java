package com.worthwise.runtime;

import com.worthwise.runtime.disk.DurableFiles;
import com.worthwise.runtime.settings.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The secret that the nodes of a cluster share. Every other credential is an HMAC of it with its own label. */
public final class ClusterSecret {
    private static final String ALGORITHM = "HmacSHA256";
    private static final int SECRET_BYTES = 32;

    private final SecretKeySpec key;

    private ClusterSecret(byte[] key) {
        this.key = new SecretKeySpec(key, ALGORITHM);
    }

    /** Reads the secret in {@code file}. If the file is missing, creates it with mode 600 and a random secret. */
    public static ClusterSecret loadOrCreate(Path file) {
        try {
            if (!Files.exists(file)) {
                createSecretFile(file.toAbsolutePath());
            }
            if (Files.isRegularFile(file)) {
                DurableFiles.syncWithAncestors(file);
            }
            String secret = Files.readString(file).replace("\uFEFF", "").strip();
            if (secret.length() < SECRET_BYTES) {
                throw new IllegalArgumentException("the cluster secret in " + file + " has " + secret.length()
                        + " characters: expected at least " + SECRET_BYTES);
            }
            return new ClusterSecret(secret.getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read or create the cluster secret " + file + ": " + e, e);
        }
    }

    /** Returns the API key with every scope that each gateway with these {@code settings} accepts. */
    public String deriveAdministratorKey(Settings settings) {
        int version = settings.get(RuntimeSettings.ADMINISTRATOR_KEY_VERSION);
        String label = version == 1 ? "administrator key" : "administrator key " + version;
        return "ww_" + HexFormat.of().formatHex(signMessage(label), 0, 24);
    }

    /** Returns the secret with which the nodes of the cluster named {@code clusterName} authenticate each other. */
    public ClusterSecret deriveNodeSecret(String clusterName) {
        return new ClusterSecret(signMessage("nodes of " + clusterName));
    }

    /** Returns a public identifier of this secret, with which data directories are stamped. */
    public String deriveClusterId() {
        return HexFormat.of().formatHex(signMessage("cluster ID"), 0, 16);
    }

    /** Returns the HMAC of {@code label} followed by {@code parts}. */
    public byte[] signMessage(String label, byte[]... parts) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(key);
            mac.update(label.getBytes(StandardCharsets.UTF_8));
            for (byte[] part : parts) {
                mac.update(part);
            }
            return mac.doFinal();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(ALGORITHM + " is unavailable", e);
        }
    }

    private static void createSecretFile(Path file) throws IOException {
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        try {
            DurableFiles.createFile(file, HexFormat.of().formatHex(secret) + "\n");
            SecretOrigin.recordCreation(file);
        } catch (FileAlreadyExistsException _) {
            // Another node on this machine created it first.
        }
    }
}
