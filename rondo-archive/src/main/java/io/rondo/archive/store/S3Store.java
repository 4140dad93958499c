package io.rondo.archive.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.InvalidObjectStateException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The objects of an S3 bucket whose keys start with one prefix. */
final class S3Store implements ObjectStore {
    private static final int RANGE_NOT_SATISFIABLE = 416;

    /** Twice the time for which the client waits for an answer. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);

    private final S3Client client;
    private final String bucket;
    private final String keyPrefix;
    private final Duration stallTimeout;

    S3Store(String bucket, String keyPrefix) {
        this(bucket, keyPrefix, STALL_TIMEOUT);
    }

    S3Store(String bucket, String keyPrefix, Duration stallTimeout) {
        this.stallTimeout = stallTimeout;
        this.bucket = bucket;
        this.keyPrefix = keyPrefix;
        try {
            // Self-hosted servers rarely have a DNS name for each bucket.
            client = S3Client.builder().forcePathStyle(true).build();
        } catch (SdkClientException e) {
            throw new IllegalArgumentException("the AWS settings are incomplete: " + e.getMessage(), e);
        }
    }

    @Override
    public void put(String key, byte[] contents) throws IOException {
        putObject(key, () -> RequestBody.fromBytes(contents));
    }

    @Override
    public void put(String key, Path file) throws IOException {
        putObject(key, () -> RequestBody.fromFile(file));
    }

    @Override
    public byte[] get(String key) throws IOException {
        return sendRequest(key, () -> getBytes(key, null));
    }

    @Override
    public byte[] get(String key, long offset, int length) throws IOException {
        byte[] contents = sendRequest(key, () -> getBytes(key, "bytes=" + offset + "-" + (offset + length - 1)));
        if (contents.length != length) {
            throw new TruncatedObjectException(formatLocation(key), offset + length);
        }
        return contents;
    }

    @Override
    public List<StoredObject> list(String prefix, String startAfterKey) throws IOException {
        String startAfter =
                startAfterKey.compareTo(prefix) < 0 || startAfterKey.isEmpty() ? null : keyPrefix + startAfterKey;
        return sendRequest(
                prefix,
                () -> client
                        .listObjectsV2Paginator(request -> request.bucket(bucket)
                                .prefix(keyPrefix + prefix)
                                .startAfter(startAfter))
                        .contents()
                        .stream()
                        .map(object -> new StoredObject(object.key().substring(keyPrefix.length()), object.size()))
                        .toList());
    }

    @Override
    public List<String> listPrefixes(String prefix) throws IOException {
        return sendRequest(
                prefix,
                () -> client
                        .listObjectsV2Paginator(request -> request.bucket(bucket)
                                .prefix(keyPrefix + prefix)
                                .delimiter("/"))
                        .commonPrefixes()
                        .stream()
                        .map(common -> common.prefix().substring(keyPrefix.length()))
                        .toList());
    }

    @Override
    public void delete(String key) throws IOException {
        sendRequest(
                key, () -> client.deleteObject(request -> request.bucket(bucket).key(keyPrefix + key)));
    }

    @Override
    public String formatLocation(String key) {
        return "s3://" + bucket + "/" + keyPrefix + key;
    }

    @Override
    public void close() {
        client.close();
    }

    private void putObject(String key, Supplier<RequestBody> body) throws IOException {
        WatchedUpload upload = new WatchedUpload(stallTimeout);
        try {
            upload.runUpload(() -> {
                RequestBody contents = body.get();
                client.putObject(
                        request -> request.bucket(bucket).key(keyPrefix + key),
                        RequestBody.fromContentProvider(
                                () -> upload.watchStream(
                                        contents.contentStreamProvider().newStream()),
                                contents.optionalContentLength().orElseThrow(),
                                contents.contentType()));
            });
        } catch (IOException e) {
            throw new IOException(formatLocation(key) + ": " + e.getMessage(), e);
        }
    }

    /** Returns no bytes for a {@code range} that starts after the object's end. */
    private byte[] getBytes(String key, @Nullable String range) {
        try {
            return client.getObjectAsBytes(request ->
                            request.bucket(bucket).key(keyPrefix + key).range(range))
                    .asByteArrayUnsafe();
        } catch (S3Exception e) {
            if (e.statusCode() == RANGE_NOT_SATISFIABLE) {
                return new byte[0];
            }
            throw e;
        }
    }

    private <T> T sendRequest(String key, Supplier<T> request) throws IOException {
        try {
            return request.get();
        } catch (NoSuchKeyException e) {
            throw new MissingObjectException(formatLocation(key));
        } catch (InvalidObjectStateException e) {
            throw new OfflineObjectException(formatLocation(key));
        } catch (SdkException | UncheckedIOException e) {
            throw new IOException(formatLocation(key) + ": " + e.getMessage(), e);
        }
    }
}
