package io.rondo.server.config;

import io.rondo.membership.state.Address;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Resolves the configured seeds. A name may have no address yet, since container DNS lists only running containers, and its address may change. */
public final class SeedResolver {
    private static final Logger LOGGER = LoggerFactory.getLogger(SeedResolver.class);
    private static final Pattern HOST_NAME = Pattern.compile("(?=.*[a-zA-Z])[\\w.-]+");
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

    private final CopyOnWriteArrayList<Address> addresses = new CopyOnWriteArrayList<>();
    private final List<Address> seeds;
    private final Map<Address, Address> addressesBySeed = new LinkedHashMap<>();

    /** @throws IllegalArgumentException if a host is neither an IP address nor a well-formed name */
    SeedResolver(List<Address> seeds) {
        this.seeds = seeds;
        resolveSeeds();
    }

    /** A thread-safe view, which has the last address of each name. */
    List<Address> getAddresses() {
        return Collections.unmodifiableList(addresses);
    }

    /** Repeats the lookups on a daemon thread. Call it once. */
    public void startRetries() {
        if (seeds.stream().noneMatch(SeedResolver::hasHostName)) {
            return;
        }
        List<Address> unresolvedSeeds = seeds.stream()
                .filter(seed -> !addressesBySeed.containsKey(seed))
                .toList();
        if (!unresolvedSeeds.isEmpty()) {
            LOGGER.warn("Cannot resolve the seeds {}; continuing without them until they resolve", unresolvedSeeds);
        }
        Thread.ofPlatform().name("seed-resolver").daemon().start(() -> {
            while (true) {
                LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
                resolveSeeds();
            }
        });
    }

    private void resolveSeeds() {
        for (Address seed : seeds) {
            try {
                addressesBySeed.put(seed, Addresses.resolveHost(seed));
            } catch (IllegalArgumentException e) {
                if (!hasHostName(seed)) {
                    throw e;
                }
            }
        }
        addresses.addAllAbsent(addressesBySeed.values());
        addresses.retainAll(addressesBySeed.values());
    }

    private static boolean hasHostName(Address seed) {
        return HOST_NAME.matcher(seed.host()).matches();
    }
}
