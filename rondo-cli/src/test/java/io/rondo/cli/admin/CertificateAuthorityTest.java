package io.rondo.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import io.rondo.server.security.TlsContexts;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CertificateAuthorityTest {
    @ParameterizedTest
    @CsvSource({
        "2, 2, 127.0.0.1, authority, true",
        "0, 2, 127.0.0.1, authority, false",
        "2, 0, 127.0.0.1, authority, false",
        "2, 2, 127.0.0.2, authority, false",
        "2, 2, 127.0.0.1, foreign, false"
    })
    void fallbackClockOverridesOnlyTheDate(
            int clientLagDays,
            int serverLagDays,
            String host,
            String clientAuthority,
            boolean isAccepted,
            @TempDir Path directory)
            throws Exception {
        EmbeddedChannel server = new EmbeddedChannel();
        EmbeddedChannel client = new EmbeddedChannel();
        SslHandler serverHandler = loadExpiredContexts(directory.resolve("authority"), "server", serverLagDays)
                .peerServer()
                .newHandler(server.alloc());
        server.pipeline().addLast(serverHandler);
        client.pipeline()
                .addLast(loadExpiredContexts(directory.resolve(clientAuthority), "client", clientLagDays)
                        .peerClient()
                        .newHandler(client.alloc(), host, 7000));

        Throwable failure = runHandshake(client, server);

        assertThat(failure == null).as("failure: %s", failure).isEqualTo(isAccepted);
        assertThat(serverHandler.handshakeFuture().isSuccess()).isEqualTo(isAccepted);
    }

    @ParameterizedTest
    @ValueSource(strings = {"%2$s%1$s", "%1$s%1$s", "# comment\n%1$s\n# comment\n"})
    void authorityFileMayHoldOtherText(String template, @TempDir Path directory) throws Exception {
        Path node = directory.resolve("node");
        CertificateAuthority.open(directory.resolve("authority"))
                .issue(node, "node", Set.of("127.0.0.1"), Duration.ofDays(1));
        Path file = node.resolve(TlsContexts.AUTHORITY_FILE);
        Files.writeString(
                file,
                template.formatted(
                        Files.readString(file).strip(), Files.readString(node.resolve(TlsContexts.KEY_FILE))));

        assertThat(TlsContexts.loadClientContext(node)).isNotNull();
    }

    @ParameterizedTest
    @CsvSource({
        "localhost, 127.0.0.9, 127.0.0.1, true",
        "localhost, 127.0.0.9, 127.0.0.2, false",
        "127.0.0.8+localhost, 127.0.0.9, 127.0.0.8, true",
        "*.rondo.invalid, *.rondo.invalid, 127.0.0.1, true",
        "*.rondo.invalid, *.other.invalid, 127.0.0.1, false",
        "*.rondo.invalid, 127.0.0.9, a.rondo.invalid, true",
        "*.rondo.invalid, 127.0.0.9, a.b.rondo.invalid, false"
    })
    void serverIsVerifiedByName(
            String serverNames, String clientName, String host, boolean isAccepted, @TempDir Path directory)
            throws Exception {
        CertificateAuthority authority = CertificateAuthority.open(directory.resolve("authority"));
        authority.issue(
                directory.resolve("server"), "server", Set.of(serverNames.split("\\+", -1)), Duration.ofDays(1));
        authority.issue(directory.resolve("client"), "client", Set.of(clientName), Duration.ofDays(1));
        EmbeddedChannel server = new EmbeddedChannel(TlsContexts.load(directory.resolve("server"), Instant::now)
                .peerServer()
                .newHandler(ByteBufAllocator.DEFAULT));
        SslHandler clientHandler = TlsContexts.load(directory.resolve("client"), Instant::now)
                .peerClient()
                .newHandler(ByteBufAllocator.DEFAULT, host, 7000);

        Throwable failure = runHandshake(new EmbeddedChannel(clientHandler), server);

        assertThat(clientHandler.handshakeFuture().isSuccess())
                .as("failure: %s", failure)
                .isEqualTo(isAccepted);
    }

    @Test
    void nameThatDoesNotResolveGetsACertificate(@TempDir Path directory) throws Exception {
        CertificatesCommand.createMissing(
                directory, List.of("A.rondo.invalid:7000", "*.rondo.invalid+rondo.invalid", "[::1]:7000"));

        assertThat(directory.toFile().list())
                .containsExactlyInAnyOrder(
                        "authority", "admin", "a.rondo.invalid", "wildcard.rondo.invalid", "0:0:0:0:0:0:0:1");
        for (String host : List.of("../a", "authority", "")) {
            assertThatThrownBy(() -> CertificatesCommand.createMissing(directory, List.of(host)))
                    .hasMessageContaining("invalid host");
        }
    }

    private static Throwable runHandshake(EmbeddedChannel client, EmbeddedChannel server) {
        return catchThrowable(() -> {
            while (!client.outboundMessages().isEmpty()) {
                transferMessages(client, server);
                transferMessages(server, client);
            }
        });
    }

    @Test
    void directoryOfAnInterruptedRunIsReported(@TempDir Path directory) throws Exception {
        CertificatesCommand.createMissing(directory, List.of("127.0.0.1"));
        Files.delete(directory.resolve("127.0.0.1").resolve(TlsContexts.AUTHORITY_FILE));

        assertThat(catchThrowable(() -> CertificatesCommand.createMissing(directory, List.of("127.0.0.1"))))
                .hasMessageContaining("127.0.0.1 is incomplete");
    }

    @Test
    void authorityThatIsCommentedOutIsNotLoaded(@TempDir Path directory) throws Exception {
        Path node = directory.resolve("node");
        CertificateAuthority.open(directory.resolve("authority"))
                .issue(node, "node", Set.of("127.0.0.1"), Duration.ofDays(1));
        Path file = node.resolve(TlsContexts.AUTHORITY_FILE);
        Files.writeString(file, Files.readString(file).replaceAll("(?m)^", "# "));

        assertThat(catchThrowable(() -> TlsContexts.loadClientContext(node)))
                .hasMessageContaining("has no certificate");
    }

    private static TlsContexts loadExpiredContexts(Path authority, String name, int lagDays) throws Exception {
        Path directory = authority.resolveSibling(name);
        CertificateAuthority.open(authority).issue(directory, name, Set.of("127.0.0.1"), Duration.ofDays(-1));
        return TlsContexts.load(directory, () -> Instant.now().minus(Duration.ofDays(lagDays)));
    }

    private static void transferMessages(EmbeddedChannel source, EmbeddedChannel target) {
        while (!source.outboundMessages().isEmpty()) {
            target.writeInbound(source.outboundMessages().remove());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {TlsContexts.AUTHORITY_FILE, TlsContexts.CERTIFICATE_FILE})
    void certificateIsValidForAClockThatWasReset(String fileName, @TempDir Path directory) throws Exception {
        CertificateAuthority.open(directory.resolve("authority"))
                .issue(directory.resolve("node"), "node", Set.of("127.0.0.1"), Duration.ofDays(1));

        try (InputStream input = Files.newInputStream(directory.resolve("node").resolve(fileName))) {
            X509Certificate certificate =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);

            assertThat(certificate.getNotBefore()).isBeforeOrEqualTo(Instant.EPOCH);
        }
    }
}
