package io.rondo.server.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.InstantSource;
import javax.net.ssl.SSLContext;

/**
 * The TLS configuration in a directory with {@code ca.crt}, {@code tls.crt} and {@code tls.key}. A certificate from
 * the cluster's own authority is the credential of a node and of an operator.
 *
 * @param peerServer requires a certificate
 * @param adminServer accepts a certificate, which the administrative paths require
 */
public record TlsContexts(SslContext peerServer, SslContext peerClient, SslContext adminServer, SslContext cqlServer) {
    public static final String AUTHORITY_FILE = "ca.crt";
    public static final String CERTIFICATE_FILE = "tls.crt";
    public static final String KEY_FILE = "tls.key";

    /** The context of an operator's client, from a directory with the same file names. */
    public static SSLContext loadClientContext(Path directory) throws IOException {
        return ((JdkSslContext) load(directory, InstantSource.system()).peerClient()).context();
    }

    /** Loads the files. {@code fallbackClock} gives the date for a certificate that is invalid by the wall clock */
    public static TlsContexts load(Path directory, InstantSource fallbackClock) throws IOException {
        // Netty would report a missing or unreadable file as one with invalid contents.
        byte[] authority = Files.readAllBytes(directory.resolve(AUTHORITY_FILE));
        byte[] certificate = Files.readAllBytes(directory.resolve(CERTIFICATE_FILE));
        byte[] key = Files.readAllBytes(directory.resolve(KEY_FILE));
        try {
            FallbackTrustManager trustManager = new FallbackTrustManager(authority, fallbackClock);
            SslContextBuilder server = SslContextBuilder.forServer(
                            new ByteArrayInputStream(certificate), new ByteArrayInputStream(key))
                    .trustManager(trustManager);
            return new TlsContexts(
                    server.clientAuth(ClientAuth.REQUIRE).build(),
                    SslContextBuilder.forClient()
                            .keyManager(new ByteArrayInputStream(certificate), new ByteArrayInputStream(key))
                            .trustManager(trustManager)
                            .build(),
                    server.clientAuth(ClientAuth.OPTIONAL).build(),
                    server.clientAuth(ClientAuth.NONE).build());
        } catch (IllegalArgumentException | GeneralSecurityException e) {
            throw new IOException("cannot load tls_directory " + directory + ": " + e.getMessage(), e);
        }
    }
}
