package io.rondo.server.security;

import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.InstantSource;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Accepts an unrevoked certificate that passes the JDK's checks, either by the wall clock or by a fallback clock. It verifies a
 * server's name for an {@link SSLEngine}, and leaves that to the caller for a socket.
 */
final class FallbackTrustManager extends X509ExtendedTrustManager {

    @FunctionalInterface
    private interface Check {
        void run(X509ExtendedTrustManager manager) throws CertificateException;
    }

    private final X509ExtendedTrustManager primary;
    private final X509ExtendedTrustManager fallback;

    private final RevocationCheck revocationCheck;
    private final ServerNameVerifier nameVerifier;
    private final List<String> ownNames;

    FallbackTrustManager(
            List<X509Certificate> authorities,
            InstantSource fallbackClock,
            RevocationCheck revocationCheck,
            ServerNameVerifier nameVerifier,
            List<String> ownNames)
            throws GeneralSecurityException {
        this.revocationCheck = revocationCheck;
        this.nameVerifier = nameVerifier;
        this.ownNames = ownNames;
        Set<TrustAnchor> anchors = authorities.stream()
                .map(authority -> new TrustAnchor(authority, null))
                .collect(Collectors.toSet());
        primary = createManager(anchors, InstantSource.system());
        fallback = createManager(anchors, fallbackClock);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        runCheck(chain[0], manager -> manager.checkClientTrusted(chain, authType));
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        runCheck(chain[0], manager -> manager.checkClientTrusted(chain, authType, socket));
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        runCheck(chain[0], manager -> manager.checkClientTrusted(chain, authType, engine));
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        runCheck(chain[0], manager -> manager.checkServerTrusted(chain, authType));
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        runCheck(chain[0], manager -> manager.checkServerTrusted(chain, authType, socket));
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        runCheck(chain[0], manager -> manager.checkServerTrusted(chain, authType, engine));
        nameVerifier.checkServer(chain[0], engine.getPeerHost(), ownNames);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return primary.getAcceptedIssuers();
    }

    private void runCheck(X509Certificate certificate, Check check) throws CertificateException {
        revocationCheck.checkCertificate(certificate);
        try {
            check.run(primary);
        } catch (CertificateException failure) {
            try {
                check.run(fallback);
            } catch (CertificateException _) {
                throw failure;
            }
        }
    }

    private static X509ExtendedTrustManager createManager(Set<TrustAnchor> anchors, InstantSource clock)
            throws GeneralSecurityException {
        PKIXBuilderParameters parameters = new PKIXBuilderParameters(anchors, null) {
            @Override
            public Date getDate() {
                return Date.from(clock.instant());
            }
        };
        parameters.setRevocationEnabled(Boolean.getBoolean("com.sun.net.ssl.checkRevocation"));
        TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
        factory.init(new CertPathTrustManagerParameters(parameters));
        return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
    }
}
