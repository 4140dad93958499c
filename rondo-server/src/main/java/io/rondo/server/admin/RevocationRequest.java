package io.rondo.server.admin;

import io.rondo.membership.state.ClusterPolicy;
import io.rondo.server.security.CertificateSummary;

/**
 * The body of {@code POST /admin/revoke}.
 *
 * @param serialNumber in hexadecimal
 * @param isRevoked false to undo a revocation
 */
public record RevocationRequest(String serialNumber, boolean isRevoked) implements PolicyChange {
    @Override
    public ClusterPolicy applyTo(ClusterPolicy policy) {
        return policy.withRevocation(CertificateSummary.parseSerialNumber(serialNumber), isRevoked);
    }

    @Override
    public String describeResult() {
        return "the certificate " + serialNumber + (isRevoked ? " is revoked" : " is not revoked");
    }
}
