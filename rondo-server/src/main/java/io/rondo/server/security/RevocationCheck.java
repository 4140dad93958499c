package io.rondo.server.security;

import java.math.BigInteger;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Set;
import java.util.function.Supplier;
import javax.net.ssl.X509TrustManager;

/**
 * Refuses revoked certificates, and no others. By itself it suits only the CQL port, where the credential is a password, so that a
 * client may present a certificate of any authority.
 */
final class RevocationCheck implements X509TrustManager {
    private final Supplier<Set<BigInteger>> revokedSerialNumbers;

    RevocationCheck(Supplier<Set<BigInteger>> revokedSerialNumbers) {
        this.revokedSerialNumbers = revokedSerialNumbers;
    }

    void checkCertificate(X509Certificate certificate) throws CertificateException {
        if (revokedSerialNumbers.get().contains(certificate.getSerialNumber())) {
            String message = "the certificate " + CertificateSummary.formatSerialNumber(certificate.getSerialNumber())
                    + " is revoked";
            // This cause makes the JDK send the alert certificate_revoked.
            throw new CertificateException(
                    message,
                    new CertPathValidatorException(
                            message, null, null, -1, CertPathValidatorException.BasicReason.REVOKED));
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        checkCertificate(chain[0]);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        throw new CertificateException("a revocation check cannot authenticate a server");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[0];
    }
}
