package com.worthwise.backup.objects;

import com.google.protobuf.ByteString;
import com.worthwise.backup.job.BackupSettings;
import com.worthwise.runtime.network.HttpProxy;
import com.worthwise.runtime.objects.ObjectStore;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Objects under a prefix of an S3 bucket. It needs sorted listings and {@code If-None-Match} on writes. Objects have a few
 * MiB, so each is one request and no multipart upload can be left behind. The caller retries failures, which include
 * throttling (503) and concurrent conditional writes (409).
 */
final class S3ObjectStore implements ObjectStore {
    private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);
    /** The names that can differ from one only in its last hexadecimal digit. */
    private static final int LAST_DIGIT_COUNT = 16;

    private static final int FORBIDDEN = 403;
    private static final int PRECONDITION_FAILED = 412;

    private final String bucket;
    private final String keyPrefix;
    private final Supplier<S3Client> clientFactory;
    private final Executor executor;
    private @Nullable S3Client client;

    S3ObjectStore(URI url, Supplier<S3Client> clientFactory, Executor executor) {
        this.clientFactory = clientFactory;
        this.executor = executor;
        bucket = url.getAuthority();
        keyPrefix = (url.getPath() + "/").substring(1);
    }

    /** The library's default chain is never used, because it ends at the instance metadata service. */
    static AwsCredentialsProvider createCredentials(BackupSettings settings) {
        return settings.usesInstanceCredentials()
                ? InstanceProfileCredentialsProvider.create()
                : EnvironmentVariableCredentialsProvider.create();
    }

    static S3Client createClient(BackupSettings settings, AwsCredentialsProvider credentials) {
        return createClient(settings, credentials, System.getenv(), REQUEST_TIMEOUT);
    }

    /** Sets the region and the defaults mode, because the library can otherwise ask the metadata service for either. */
    static S3Client createClient(
            BackupSettings settings,
            AwsCredentialsProvider credentials,
            Map<String, String> environment,
            Duration requestTimeout) {
        return S3Client.builder()
                .endpointOverride(settings.resolveS3Endpoint())
                .forcePathStyle(!settings.s3Endpoint().isEmpty())
                .region(Region.of(settings.s3Region()))
                .defaultsMode(DefaultsMode.STANDARD)
                .credentialsProvider(credentials)
                // Objects have checksums of their own, and not every S3 server accepts the library's trailers.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                // Many servers require Content-MD5 on a deletion.
                .addPlugin(LegacyMd5Plugin.create())
                // HttpURLConnection cannot abort a write to a stalled TLS connection.
                .httpClientBuilder(Apache5HttpClient.builder()
                        .proxyConfiguration(configureProxy(settings.resolveS3Endpoint(), environment))
                        .expectContinueEnabled(false)
                        .connectionTimeout(SOCKET_TIMEOUT)
                        .socketTimeout(SOCKET_TIMEOUT))
                .overrideConfiguration(configuration -> configuration
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .retryStrategy(AwsRetryStrategy.doNotRetry())
                        .apiCallTimeout(requestTimeout))
                .build();
    }

    /** The library's own rules for the proxy variables differ from those of the node's other connections. */
    private static ProxyConfiguration configureProxy(URI endpoint, Map<String, String> environment) {
        ProxyConfiguration.Builder configuration =
                ProxyConfiguration.builder().useSystemPropertyValues(false).useEnvironmentVariableValues(false);
        HttpProxy proxy = HttpProxy.findProxy(endpoint, environment);
        if (proxy != null) {
            String host = NetUtil.toSocketAddressString(
                    proxy.address().getHostString(), proxy.address().getPort());
            configuration.endpoint(URI.create("http://" + host));
            String authorization = proxy.headers().get(HttpHeaderNames.PROXY_AUTHORIZATION);
            if (authorization != null) {
                byte[] decoded = Base64.getDecoder().decode(authorization.substring("Basic ".length()));
                String[] credentials = new String(decoded, StandardCharsets.UTF_8).split(":", 2);
                configuration.username(credentials[0]).password(credentials.length == 2 ? credentials[1] : "");
            }
        }
        return configuration.build();
    }

    @Override
    public CompletableFuture<Boolean> createObject(String name, ByteString content) {
        return submitRequest("write", name, s3 -> {
            try {
                s3.putObject(
                        request -> request.bucket(bucket)
                                .key(encodeKey(name))
                                .ifNoneMatch("*")
                                .contentMD5(computeMd5(content)),
                        RequestBody.fromContentProvider(content::newInput, content.size(), "application/octet-stream"));
                return true;
            } catch (S3Exception e) {
                if (e.statusCode() != PRECONDITION_FAILED) {
                    throw e;
                }
                return false;
            }
        });
    }

    @Override
    public CompletableFuture<Optional<ByteString>> readObject(String name) {
        return submitRequest("read", name, s3 -> {
            try {
                return Optional.of(s3.getObject(
                        request -> request.bucket(bucket).key(encodeKey(name)),
                        (_, body) -> ByteString.readFrom(body)));
            } catch (NoSuchKeyException _) {
                return Optional.empty();
            } catch (S3Exception e) {
                // S3 hides the absence of a key from a client that may list only a prefix of the bucket.
                if (e.statusCode() != FORBIDDEN || hasName(s3, name)) {
                    throw e;
                }
                return Optional.empty();
            }
        });
    }

    @Override
    public CompletableFuture<Boolean> hasObject(String name) {
        return submitRequest("find", name, s3 -> hasName(s3, name));
    }

    /** It lists, because the response to HEAD cannot tell a missing key from a forbidden one. */
    private boolean hasName(S3Client s3, String name) {
        String prefix = name.substring(0, name.indexOf('/') + 1);
        return listNames(s3, prefix, name.substring(0, name.length() - 1), LAST_DIGIT_COUNT)
                .contains(name);
    }

    @Override
    public CompletableFuture<List<String>> listNames(String prefix, String afterName, int maxCount) {
        return submitRequest("list", prefix, s3 -> listNames(s3, prefix, afterName, maxCount));
    }

    /** A response can have fewer than maxKeys keys although more follow, so the paginator continues it. */
    private List<String> listNames(S3Client s3, String prefix, String afterName, int maxCount) {
        return s3
                .listObjectsV2Paginator(request -> request.bucket(bucket)
                        .prefix(encodeKey(prefix))
                        .startAfter(afterName.isEmpty() ? null : encodeKey(afterName))
                        .maxKeys(maxCount))
                .contents()
                .stream()
                .limit(maxCount)
                .map(S3Object::key)
                .map(key -> key.substring(keyPrefix.length()).replace('.', '/'))
                .toList();
    }

    @Override
    public CompletableFuture<?> deleteObjects(List<String> names) {
        List<ObjectIdentifier> objects = names.stream()
                .map(name -> ObjectIdentifier.builder().key(encodeKey(name)).build())
                .toList();
        return objects.isEmpty()
                ? CompletableFuture.completedFuture(true)
                : submitRequest("delete from", "", s3 -> {
                    // The response has status 200 even if some keys failed.
                    List<S3Error> errors = s3.deleteObjects(request -> request.bucket(bucket)
                                    .delete(delete -> delete.objects(objects).quiet(true)))
                            .errors();
                    if (!errors.isEmpty()) {
                        throw SdkException.builder()
                                .message(errors.getFirst().toString())
                                .build();
                    }
                    return true;
                });
    }

    /**
     * Replaces each slash after the first by a period, which sorts alike. SeaweedFS counts emptied directories against the
     * limit of a listing, and then reports it as complete.
     */
    @Override
    public String getPath(String name) {
        int index = name.indexOf('/') + 1;
        return name.substring(0, index) + name.substring(index).replace('/', '.');
    }

    /** A bucket with Object Lock refuses an upload without it. */
    private static String computeMd5(ByteString content) {
        try {
            return Md5Utils.md5AsBase64(content.newInput());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String encodeKey(String name) {
        return keyPrefix + getPath(name);
    }

    private synchronized S3Client getClient() {
        if (client == null) {
            client = clientFactory.get();
        }
        return client;
    }

    private <T> CompletableFuture<T> submitRequest(String verb, String name, Function<S3Client, T> request) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return request.apply(getClient());
                    } catch (SdkException | UncheckedIOException e) {
                        throw new UncheckedIOException(
                                "cannot " + verb + " s3://" + bucket + "/" + encodeKey(name) + ": " + e.getMessage(),
                                new IOException(e));
                    }
                },
                executor);
    }
}
