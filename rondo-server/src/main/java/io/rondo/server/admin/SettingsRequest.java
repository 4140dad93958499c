package io.rondo.server.admin;

import io.rondo.membership.state.ClusterPolicy;
import io.rondo.server.config.ConfigException;
import io.rondo.server.config.LiveSettings;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The body of {@code POST /admin/settings}.
 *
 * @param resetKeys those for which each node returns to its own configuration
 */
public record SettingsRequest(Map<String, String> values, List<String> resetKeys) implements PolicyChange {
    public SettingsRequest {
        values = Map.copyOf(values);
        resetKeys = List.copyOf(resetKeys);
    }

    @Override
    public ClusterPolicy applyTo(ClusterPolicy policy) {
        Set<String> liveKeys = LiveSettings.DEFAULT.toMap().keySet();
        for (String key :
                Stream.concat(values.keySet().stream(), resetKeys.stream()).toList()) {
            if (!liveKeys.contains(key)) {
                throw new IllegalArgumentException("'" + key + "' is not among the keys that change without a restart: "
                        + String.join(", ", liveKeys));
            }
        }
        try {
            LiveSettings.DEFAULT.withOverrides(values);
        } catch (ConfigException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
        return policy.withSettings(values, resetKeys);
    }

    @Override
    public String describeResult() {
        return "the settings of all nodes are changed";
    }
}
