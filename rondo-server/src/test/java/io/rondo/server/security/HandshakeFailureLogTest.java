package io.rondo.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;

class HandshakeFailureLogTest {
    @Test
    void namesTheDateAndTheClock() {
        assertThat(describeFailure(new CertificateExpiredException("NotAfter: 2020")))
                .contains("has expired by this machine's clock (NotAfter: 2020)");
        assertThat(describeFailure(new CertificateNotYetValidException("NotBefore: 2040")))
                .contains("is not yet valid by this machine's clock (NotBefore: 2040)");
    }

    @Test
    void keepsAnyOtherMessageOnOneLine() {
        assertThat(describeFailure(new CertificateException("other"))).isEqualTo("PKIX path validation failed");
    }

    private static String describeFailure(CertificateException cause) {
        return HandshakeFailureLog.describeFailure(
                new SSLHandshakeException("PKIX path\nvalidation failed", new CertPathValidatorException(cause)));
    }
}
