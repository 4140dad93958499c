package io.rondo.server.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.net.ssl.X509TrustManager;

/**
 * The TLS configuration in a directory with {@code ca.crt}, {@code tls.crt} and {@code tls.key}. A certificate from
 * the cluster's own authority is the credential of a node and of an operator.
 *
 * @param peerServer requires a certificate
 * @param adminServer accepts a certificate, which the administrative paths require
 * @param cqlServer asks for a certificate only to refuse a revoked one
 * @param certificate the one that these contexts present
 */
public record TlsContexts(
        SslContext peerServer,
        SslContext peerClient,
        SslContext adminServer,
        SslContext cqlServer,
        X509TrustManager trustManager,
        CertificateSummary certificate) {
    public static final String AUTHORITY_FILE = "ca.crt";
    public static final String CERTIFICATE_FILE = "tls.crt";
    public static final String KEY_FILE = "tls.key";

    /** The {@code authType} that the JDK passes to a trust manager in TLS 1.3. */
    static final String ANY_KEY_EXCHANGE = "UNKNOWN";

    /** The context of an operator's client, from a directory with the same file names. */
    public static SSLContext loadClientContext(Path directory) throws IOException {
        return ((JdkSslContext) load(directory, InstantSource.system()).peerClient()).context();
    }

    /** The context of a CQL client, whose engines verify a node's name as its peers do. */
    public static SSLContext loadAnonymousContext(Path authorityFile) throws IOException {
        try {
            List<X509Certificate> authorities = TlsFiles.parseCertificates(
                    Files.readString(authorityFile, StandardCharsets.ISO_8859_1), authorityFile.toString());
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(
                    null,
                    new X509TrustManager[] {
                        new FallbackTrustManager(
                                authorities,
                                InstantSource.system(),
                                new RevocationCheck(Set::of),
                                new ServerNameVerifier(),
                                List.of())
                    },
                    null);
            return context;
        } catch (IllegalArgumentException | GeneralSecurityException e) {
            throw new IOException(authorityFile + " holds no PEM certificate", e);
        }
    }

    /** Loads the files. {@code fallbackClock} gives the date for a certificate that is invalid by the wall clock */
    public static TlsContexts load(Path directory, InstantSource fallbackClock) throws IOException {
        return create(TlsFiles.read(directory), fallbackClock, new RevocationCheck(Set::of), new ServerNameVerifier());
    }

    static TlsContexts create(
            TlsFiles files,
            InstantSource fallbackClock,
            RevocationCheck revocationCheck,
            ServerNameVerifier nameVerifier)
            throws IOException {
        try {
            List<X509Certificate> authorities = TlsFiles.parseCertificates(files.authority(), AUTHORITY_FILE);
            List<X509Certificate> chain = TlsFiles.parseCertificates(files.certificate(), CERTIFICATE_FILE);
            FallbackTrustManager trustManager = new FallbackTrustManager(
                    authorities,
                    fallbackClock,
                    revocationCheck,
                    nameVerifier,
                    ServerNameVerifier.listDnsNames(chain.getFirst()));
            SslContextBuilder server = SslContextBuilder.forServer(files.openCertificate(), files.openKey())
                    .trustManager(trustManager);
            return new TlsContexts(
                    server.clientAuth(ClientAuth.REQUIRE).build(),
                    SslContextBuilder.forClient()
                            .keyManager(files.openCertificate(), files.openKey())
                            .trustManager(trustManager)
                            .endpointIdentificationAlgorithm(null) // The trust manager verifies the name.
                            .build(),
                    server.clientAuth(ClientAuth.OPTIONAL).build(),
                    server.trustManager(revocationCheck).build(),
                    trustManager,
                    CertificateSummary.summarizeChain(chain, authorities));
        } catch (IllegalArgumentException | GeneralSecurityException e) {
            throw new IOException("cannot load tls_directory " + files.directory() + ": " + e.getMessage(), e);
        }
    }

    /** Fails if a node with the same {@code files} would refuse their certificate, or if their key belongs to another certificate. */
    void checkOwnCertificate(TlsFiles files) throws IOException {
        EmbeddedChannel server = new EmbeddedChannel(cqlServer.newHandler(ByteBufAllocator.DEFAULT));
        EmbeddedChannel client = new EmbeddedChannel();
        try {
            X509Certificate[] chain = TlsFiles.parseCertificates(files.certificate(), CERTIFICATE_FILE)
                    .toArray(X509Certificate[]::new);
            trustManager.checkClientTrusted(chain, ANY_KEY_EXCHANGE);
            trustManager.checkServerTrusted(chain, ANY_KEY_EXCHANGE);
            client.pipeline()
                    .addLast(SslContextBuilder.forClient()
                            .trustManager(chain[0])
                            .endpointIdentificationAlgorithm(null)
                            .build()
                            .newHandler(client.alloc()));
            while (!client.outboundMessages().isEmpty()) {
                transferMessages(client, server);
                transferMessages(server, client);
            }
        } catch (CertificateException e) {
            throw new IOException(
                    "peers would refuse " + CERTIFICATE_FILE + ": " + HandshakeFailureLog.describeFailure(e), e);
        } catch (DecoderException e) {
            throw new IOException(KEY_FILE + " is not the key of " + CERTIFICATE_FILE, e);
        } finally {
            for (EmbeddedChannel channel : List.of(client, server)) {
                channel.pipeline().toMap().values().forEach(channel.pipeline()::remove);
                channel.releaseOutbound();
            }
        }
    }

    private static void transferMessages(EmbeddedChannel source, EmbeddedChannel target) {
        while (!source.outboundMessages().isEmpty()) {
            target.writeInbound(source.outboundMessages().remove());
        }
    }
}
