package io.rondo.server.security;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.HostnameVerifier;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * Decides whether a certificate belongs to the node at an IP address. It does if it has that address, a DNS name that resolves
 * to it, or a wildcard that matches its reverse DNS name. Thread-safe.
 */
public final class ServerNameVerifier implements HostnameVerifier {
    private static final int DNS_NAME_TAG = 2;
    private static final int IP_ADDRESS_TAG = 7;
    private static final String WILDCARD_PREFIX = "*.";
    private static final long LOOKUP_TIMEOUT_SECONDS = 3;
    private static final int MAX_CACHED_LOOKUPS = 16_384;

    private record Lookup(List<String> names, InetAddress address) {}

    /** Holds the running and the successful lookups, so that known peers reconnect while DNS is unavailable. */
    private final Map<Lookup, CompletableFuture<Boolean>> lookups = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_LOOKUPS)
            .<Lookup, CompletableFuture<Boolean>>build()
            .asMap();

    @Override
    public boolean verify(String host, SSLSession session) {
        try {
            checkServer((X509Certificate) session.getPeerCertificates()[0], host, List.of());
            return true;
        } catch (CertificateException | SSLPeerUnverifiedException _) {
            return false;
        }
    }

    /**
     * Blocks if it needs DNS.
     *
     * @param host an IP address, or a name that the certificate itself must have
     * @param ownNames the DNS names of this node. A certificate with all of them, such as a shared one, needs no lookup.
     */
    void checkServer(X509Certificate certificate, String host, List<String> ownNames) throws CertificateException {
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
        List<String> addresses = listAlternativeNames(certificate, IP_ADDRESS_TAG);
        List<String> names = listDnsNames(certificate);
        boolean isMatch = address == null
                ? names.stream().anyMatch(name -> matchesName(name, host))
                : addresses.stream()
                                .anyMatch(text -> address.equals(NetUtil.createInetAddressFromIpAddressString(text)))
                        || (!ownNames.isEmpty() && names.containsAll(ownNames))
                        || (!names.isEmpty() && awaitLookup(new Lookup(names, address)));
        if (!isMatch) {
            throw new CertificateException("the certificate is for %s, none of which is or resolves to %s"
                    .formatted(listNamesAndAddresses(certificate), host));
        }
    }

    /** Throws unless peers accept {@code replacement} at {@code host}. One that keeps all names of {@code current} needs no lookup. */
    void checkReplacement(X509Certificate current, X509Certificate replacement, String host)
            throws CertificateException {
        if (!listNamesAndAddresses(replacement).containsAll(listNamesAndAddresses(current))) {
            checkServer(replacement, host, List.of());
        }
    }

    /** The DNS names of {@code certificate}, and then its IP addresses. */
    static List<String> listNamesAndAddresses(X509Certificate certificate) throws CertificateException {
        return Stream.concat(
                        listDnsNames(certificate).stream(), listAlternativeNames(certificate, IP_ADDRESS_TAG).stream())
                .toList();
    }

    /** The DNS names and IP addresses of the first certificate in a PEM file. */
    public static List<String> readNamesAndAddresses(Path file) throws IOException, CertificateException {
        return listNamesAndAddresses(
                TlsFiles.parseCertificates(Files.readString(file, StandardCharsets.ISO_8859_1), file.toString())
                        .getFirst());
    }

    static List<String> listDnsNames(X509Certificate certificate) throws CertificateException {
        return listAlternativeNames(certificate, DNS_NAME_TAG);
    }

    private boolean awaitLookup(Lookup lookup) throws CertificateException {
        CompletableFuture<Boolean> result = lookups.computeIfAbsent(
                lookup,
                _ -> CompletableFuture.supplyAsync(
                        () -> lookup.names().stream().anyMatch(name -> isNameOf(name, lookup.address())),
                        task -> Thread.ofPlatform()
                                .name("peer-name-lookup")
                                .daemon()
                                .start(task)));
        var _ = result.thenAccept(isMatch -> {
            if (!isMatch) {
                lookups.remove(lookup, result);
            }
        });
        try {
            return result.copy()
                    .orTimeout(LOOKUP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
        } catch (CompletionException e) {
            throw new CertificateException(
                    "DNS has not resolved the certificate's names " + lookup.names() + " within "
                            + LOOKUP_TIMEOUT_SECONDS + " s",
                    e);
        }
    }

    private static boolean isNameOf(String name, InetAddress address) {
        if (name.startsWith(WILDCARD_PREFIX)) {
            // The JDK returns the address unless the reverse name resolves back to it.
            String reverseName = address.getCanonicalHostName();
            return !reverseName.equals(address.getHostAddress()) && matchesName(name, reverseName);
        }
        try {
            return List.of(InetAddress.getAllByName(name)).contains(address);
        } catch (UnknownHostException _) {
            return false;
        }
    }

    private static boolean matchesName(String certificateName, String hostName) {
        return certificateName.equalsIgnoreCase(hostName)
                || certificateName.equalsIgnoreCase(hostName.replaceFirst("^[^.]+\\.", WILDCARD_PREFIX));
    }

    private static List<String> listAlternativeNames(X509Certificate certificate, int tag) throws CertificateException {
        return Stream.ofNullable(certificate.getSubjectAlternativeNames())
                .flatMap(Collection::stream)
                .filter(entry -> entry.getFirst().equals(tag))
                .map(entry -> String.valueOf(entry.get(1)))
                .toList();
    }
}
