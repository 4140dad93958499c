package io.rondo.server.config;

import io.rondo.membership.state.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Resolves the configured seeds. A name may have no address yet, since container DNS lists only running containers. */
public final class SeedResolver {
    private static final Logger LOGGER = LoggerFactory.getLogger(SeedResolver.class);
    private static final Pattern HOST_NAME = Pattern.compile("(?=.*[a-zA-Z])[\\w.-]+");
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

    private final List<Address> addresses = new CopyOnWriteArrayList<>();
    private final List<Address> unresolvedSeeds = new ArrayList<>();

    /** @throws IllegalArgumentException if a host is neither an IP address nor a well-formed name */
    SeedResolver(List<Address> seeds) {
        unresolvedSeeds.addAll(seeds);
        unresolvedSeeds.removeIf(this::tryResolveSeed);
    }

    /** A thread-safe view, which grows as names resolve. */
    List<Address> getAddresses() {
        return Collections.unmodifiableList(addresses);
    }

    /** Looks up the remaining names on a daemon thread until all have resolved. Call it once. */
    public void startRetries() {
        if (unresolvedSeeds.isEmpty()) {
            return;
        }
        LOGGER.warn("Cannot resolve the seeds {}; continuing without them until they resolve", unresolvedSeeds);
        Thread.ofPlatform().name("seed-resolver").daemon().start(() -> {
            while (!unresolvedSeeds.isEmpty()) {
                LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
                unresolvedSeeds.removeIf(this::tryResolveSeed);
            }
        });
    }

    private boolean tryResolveSeed(Address seed) {
        try {
            return addresses.add(Addresses.resolveHost(seed));
        } catch (IllegalArgumentException e) {
            if (!HOST_NAME.matcher(seed.host()).matches()) {
                throw e;
            }
            return false;
        }
    }
}
