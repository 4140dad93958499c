package io.rondo.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CertificateFailuresTest {
    @Test
    void namesTheDateAndTheClock() {
        assertThat(describeFailure(new CertificateExpiredException("NotAfter: 2020")))
                .contains("has expired by this machine's clock (NotAfter: 2020)");
        assertThat(describeFailure(new CertificateNotYetValidException("NotBefore: 2040")))
                .contains("is not yet valid by this machine's clock (NotBefore: 2040)");
        assertThat(describeFailure(new CertificateException("unknown authority")))
                .isNull();
    }

    private static @Nullable String describeFailure(CertificateException cause) {
        return CertificateFailures.describeValidityFailure(
                new SSLHandshakeException("PKIX path validation failed", new CertPathValidatorException(cause)));
    }
}
