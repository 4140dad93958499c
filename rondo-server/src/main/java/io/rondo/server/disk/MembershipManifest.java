package io.rondo.server.disk;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Binds the files of {@code membership/} to their data directory. A node would otherwise take a lost file for one that it never wrote,
 * and another node's file for its own.
 *
 * @param directoryId the trailer of each file
 * @param fileNames the files that must exist
 * @param isMigrated false while files of format versions 1 to 3 may lack the trailer, and their entry in {@code fileNames}
 */
record MembershipManifest(UUID directoryId, List<String> fileNames, boolean isMigrated) {
    private static final int TRAILER_BYTES = 2 * Long.BYTES;

    /** The manifest of a directory that has none yet. Every release stores the host ID and the cluster state before its first run. */
    static MembershipManifest createUnmigrated(Identity identity) {
        return new MembershipManifest(
                UUID.randomUUID(), identity.runs().isEmpty() ? List.of() : List.of("cluster", "identity"), false);
    }

    MembershipManifest addFiles(List<String> names) {
        return new MembershipManifest(
                directoryId,
                Stream.concat(fileNames.stream(), names.stream())
                        .distinct()
                        .sorted()
                        .toList(),
                true);
    }

    byte[] appendTrailer(byte[] contents) {
        return ByteBuffer.allocate(contents.length + TRAILER_BYTES)
                .put(contents)
                .putLong(directoryId.getMostSignificantBits())
                .putLong(directoryId.getLeastSignificantBits())
                .array();
    }

    boolean hasTrailer(byte[] stored) {
        return stored.length >= TRAILER_BYTES && Arrays.equals(stored, appendTrailer(removeTrailer(stored)));
    }

    static byte[] removeTrailer(byte[] stored) {
        return Arrays.copyOf(stored, stored.length - TRAILER_BYTES);
    }
}
