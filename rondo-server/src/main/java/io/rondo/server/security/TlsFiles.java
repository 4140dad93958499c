package io.rondo.server.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The PEM texts of a TLS directory. */
record TlsFiles(Path directory, String authority, String certificate, String key) {
    private static final Pattern CERTIFICATE_PATTERN =
            Pattern.compile("BEGIN\\s[^-\\r\\n]*CERTIFICATE[^-\\r\\n]*-+([A-Za-z0-9+/=\\s]+)-+END");

    static TlsFiles read(Path directory) throws IOException {
        return new TlsFiles(
                directory,
                Files.readString(directory.resolve(TlsContexts.AUTHORITY_FILE), ISO_8859_1),
                Files.readString(directory.resolve(TlsContexts.CERTIFICATE_FILE), ISO_8859_1),
                Files.readString(directory.resolve(TlsContexts.KEY_FILE), ISO_8859_1));
    }

    InputStream openCertificate() {
        return new ByteArrayInputStream(certificate.getBytes(ISO_8859_1));
    }

    InputStream openKey() {
        return new ByteArrayInputStream(key.getBytes(ISO_8859_1));
    }

    /** Returns at least one certificate. The JDK's own parser refuses other blocks, and some layouts that earlier releases accepted. */
    static List<X509Certificate> parseCertificates(String pem, String fileName) throws CertificateException {
        CertificateFactory factory = CertificateFactory.getInstance("X.509");
        List<X509Certificate> certificates = new ArrayList<>();
        Matcher matcher = CERTIFICATE_PATTERN.matcher(pem);
        while (matcher.find()) {
            byte[] encoded = Base64.getMimeDecoder().decode(matcher.group(1));
            certificates.add((X509Certificate) factory.generateCertificate(new ByteArrayInputStream(encoded)));
        }
        if (certificates.isEmpty()) {
            throw new CertificateException(fileName + " has no certificate in PEM format");
        }
        return certificates;
    }

    /** Omits the private key. */
    @Override
    public String toString() {
        return directory.toString();
    }
}
