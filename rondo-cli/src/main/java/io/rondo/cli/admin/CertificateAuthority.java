package io.rondo.cli.admin;

import static java.util.Objects.requireNonNull;

import io.netty.util.NetUtil;
import io.rondo.server.security.TlsContexts;
import io.rondo.storage.DurableFiles;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.Set;
import java.util.UUID;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** The certificate authority of one cluster, kept as PEM files. */
final class CertificateAuthority {
    private static final String KEY_FILE = "ca.key";
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);

    /** The earliest time that a wall clock can show, so that a node with any slow clock accepts the certificates. */
    private static final Instant VALIDITY_START = Instant.EPOCH;

    private static final int MAX_COMMON_NAME_LENGTH = 64;
    private static final int SERIAL_NUMBER_BITS = 127;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final X509CertificateHolder certificate;
    private final PrivateKey key;

    private CertificateAuthority(X509CertificateHolder certificate, PrivateKey key) {
        this.certificate = certificate;
        this.key = key;
    }

    /** Loads the authority in {@code directory}, or creates one if that does not exist. */
    static CertificateAuthority open(Path directory) throws IOException, GeneralSecurityException {
        if (DurableFiles.exists(directory)) {
            return new CertificateAuthority(
                    readPem(directory.resolve(TlsContexts.AUTHORITY_FILE), X509CertificateHolder.class),
                    new JcaPEMKeyConverter().getPrivateKey(readPem(directory.resolve(KEY_FILE), PrivateKeyInfo.class)));
        }
        KeyPair keys = generateKeys();
        X500Name name = createName("Rondo cluster " + UUID.randomUUID());
        X509CertificateHolder certificate = sign(
                startCertificate(name, name, keys.getPublic(), AUTHORITY_VALIDITY)
                        .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)),
                keys.getPrivate());
        writePem(directory.resolve(KEY_FILE), new JcaPKCS8Generator(keys.getPrivate(), null));
        writePem(directory.resolve(TlsContexts.AUTHORITY_FILE), certificate);
        return new CertificateAuthority(certificate, keys.getPrivate());
    }

    /**
     * Writes a TLS directory.
     *
     * @param serverNames the IP addresses and host names of a node; empty for an operator
     */
    void issue(Path directory, String commonName, Set<String> serverNames, Duration validity)
            throws IOException, GeneralSecurityException {
        KeyPair keys = generateKeys();
        KeyPurposeId[] purposes = serverNames.isEmpty()
                ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth}
                : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
        X509v3CertificateBuilder builder = startCertificate(
                        certificate.getSubject(), createName(commonName), keys.getPublic(), validity)
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils()
                                .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
        if (!serverNames.isEmpty()) {
            GeneralName[] names = serverNames.stream()
                    .map(CertificateAuthority::toGeneralName)
                    .toArray(GeneralName[]::new);
            builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
        }
        writePem(directory.resolve(TlsContexts.KEY_FILE), new JcaPKCS8Generator(keys.getPrivate(), null));
        writePem(directory.resolve(TlsContexts.CERTIFICATE_FILE), sign(builder, key));
        writePem(directory.resolve(TlsContexts.AUTHORITY_FILE), certificate);
    }

    private static X509v3CertificateBuilder startCertificate(
            X500Name issuer, X500Name subject, PublicKey publicKey, Duration validity)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(SERIAL_NUMBER_BITS, RANDOM),
                        Date.from(VALIDITY_START),
                        Date.from(now.plus(validity)),
                        subject,
                        publicKey)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
    }

    private static X509CertificateHolder sign(X509v3CertificateBuilder builder, PrivateKey signingKey)
            throws GeneralSecurityException {
        try {
            return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey));
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
        return generator.generateKeyPair();
    }

    private static X500Name createName(String commonName) {
        return new X500NameBuilder()
                .addRDN(BCStyle.CN, commonName.substring(0, Math.min(commonName.length(), MAX_COMMON_NAME_LENGTH)))
                .build();
    }

    private static GeneralName toGeneralName(String name) {
        boolean isAddress = NetUtil.isValidIpV4Address(name) || NetUtil.isValidIpV6Address(name);
        return new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, name);
    }

    private static <T> T readPem(Path file, Class<T> type) throws IOException {
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
            Object object = parser.readObject();
            if (!type.isInstance(object)) {
                throw new IOException(file + " holds no " + type.getSimpleName());
            }
            return type.cast(object);
        }
    }

    private static void writePem(Path file, Object object) throws IOException {
        DurableFiles.createPrivateDirectory(requireNonNull(file.getParent()));
        Files.deleteIfExists(file);
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
            writer.writeObject(object);
        }
        DurableFiles.sync(file);
        DurableFiles.syncParent(file);
    }
}
