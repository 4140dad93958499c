package io.rondo.server.admin;

import io.rondo.membership.state.ClusterPolicy;
import io.rondo.server.config.LiveSettings;
import io.rondo.server.security.CertificateSummary;
import java.util.List;
import java.util.Map;

/**
 * The body of {@code GET /admin/policy}.
 *
 * @param settings the values in effect on the answering node
 * @param overrides the values that are set for the whole cluster
 */
public record PolicyStatus(
        Map<String, Long> settings, Map<String, String> overrides, List<String> revokedSerialNumbers) {
    static PolicyStatus fromPolicy(ClusterPolicy policy, LiveSettings configured) {
        return new PolicyStatus(
                configured.withOverrides(policy.settings()).toMap(),
                policy.settings(),
                policy.revokedSerialNumbers().stream()
                        .map(CertificateSummary::formatSerialNumber)
                        .toList());
    }
}
