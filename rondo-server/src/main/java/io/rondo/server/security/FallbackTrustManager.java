package io.rondo.server.security;

import java.io.ByteArrayInputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.InstantSource;
import java.util.Base64;
import java.util.Date;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/** Accepts a certificate that passes all of the JDK's checks, either by the wall clock or by a fallback clock. */
final class FallbackTrustManager extends X509ExtendedTrustManager {
    private static final Pattern CERTIFICATE_PATTERN =
            Pattern.compile("BEGIN\\s[^-\\r\\n]*CERTIFICATE[^-\\r\\n]*-+([A-Za-z0-9+/=\\s]+)-+END");

    @FunctionalInterface
    private interface Check {
        void run(X509ExtendedTrustManager manager) throws CertificateException;
    }

    private final X509ExtendedTrustManager primary;
    private final X509ExtendedTrustManager fallback;

    FallbackTrustManager(byte[] authorityPem, InstantSource fallbackClock) throws GeneralSecurityException {
        Set<TrustAnchor> anchors = parseAnchors(authorityPem);
        primary = createManager(anchors, InstantSource.system());
        fallback = createManager(anchors, fallbackClock);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        runCheck(manager -> manager.checkClientTrusted(chain, authType));
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        runCheck(manager -> manager.checkClientTrusted(chain, authType, socket));
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        runCheck(manager -> manager.checkClientTrusted(chain, authType, engine));
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        runCheck(manager -> manager.checkServerTrusted(chain, authType));
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        runCheck(manager -> manager.checkServerTrusted(chain, authType, socket));
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        runCheck(manager -> manager.checkServerTrusted(chain, authType, engine));
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return primary.getAcceptedIssuers();
    }

    private void runCheck(Check check) throws CertificateException {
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

    /** The JDK's own parser refuses other blocks, and some layouts that earlier releases accepted. */
    private static Set<TrustAnchor> parseAnchors(byte[] pem) throws CertificateException {
        CertificateFactory factory = CertificateFactory.getInstance("X.509");
        Set<TrustAnchor> anchors = new HashSet<>();
        Matcher matcher = CERTIFICATE_PATTERN.matcher(new String(pem, StandardCharsets.US_ASCII));
        while (matcher.find()) {
            byte[] encoded = Base64.getMimeDecoder().decode(matcher.group(1));
            anchors.add(new TrustAnchor(
                    (X509Certificate) factory.generateCertificate(new ByteArrayInputStream(encoded)), null));
        }
        if (anchors.isEmpty()) {
            throw new CertificateException(TlsContexts.AUTHORITY_FILE + " has no certificate in PEM format");
        }
        return anchors;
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
