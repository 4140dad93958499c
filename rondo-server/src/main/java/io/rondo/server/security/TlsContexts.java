package io.rondo.server.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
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
        return ((JdkSslContext) load(directory).peerClient()).context();
    }

    public static TlsContexts load(Path directory) throws IOException {
        File authority = directory.resolve(AUTHORITY_FILE).toFile();
        File certificate = directory.resolve(CERTIFICATE_FILE).toFile();
        File key = directory.resolve(KEY_FILE).toFile();
        try {
            SslContextBuilder server =
                    SslContextBuilder.forServer(certificate, key).trustManager(authority);
            return new TlsContexts(
                    server.clientAuth(ClientAuth.REQUIRE).build(),
                    SslContextBuilder.forClient()
                            .keyManager(certificate, key)
                            .trustManager(authority)
                            .build(),
                    server.clientAuth(ClientAuth.OPTIONAL).build(),
                    server.clientAuth(ClientAuth.NONE).build());
        } catch (IllegalArgumentException e) {
            throw new IOException("cannot load tls_directory " + directory + ": " + e.getMessage(), e);
        }
    }
}
