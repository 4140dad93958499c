package io.rondo.server.config;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's live settings, with the cluster's overrides. Thread-safe. */
public final class CurrentSettings {
    private static final Logger LOGGER = LoggerFactory.getLogger(CurrentSettings.class);

    private final LiveSettings configured;
    private final List<Consumer<LiveSettings>> listeners = new ArrayList<>();
    private LiveSettings current;

    public CurrentSettings(LiveSettings configured) {
        this.configured = configured;
        current = configured;
    }

    public synchronized LiveSettings getSettings() {
        return current;
    }

    /** Calls {@code listener} now, and after each change. It must not block. */
    public synchronized void addListener(Consumer<LiveSettings> listener) {
        listeners.add(listener);
        listener.accept(current);
    }

    public synchronized void setOverrides(Map<String, String> overrides) {
        LiveSettings changed = configured.withOverrides(overrides);
        if (!changed.equals(current)) {
            LOGGER.info("The cluster overrides the configuration with {}", overrides);
            current = changed;
            listeners.forEach(listener -> listener.accept(changed));
        }
    }
}
