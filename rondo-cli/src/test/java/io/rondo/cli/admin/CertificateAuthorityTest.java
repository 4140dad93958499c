package io.rondo.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.server.security.TlsContexts;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CertificateAuthorityTest {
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
