package io.rondo.membership.runtime;

import io.netty.buffer.ByteBuf;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.Encoding;
import java.util.Optional;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Names a data directory and one run of the node on it.
 *
 * @param incarnation starts at 1
 */
public record Identity(UUID hostId, int incarnation) {
    public static final String FILE_NAME = "identity";

    /** Exists once a cluster may have registered the host ID. */
    private static final String DISCLOSURE_FILE_NAME = "disclosed";

    /** @param address null in a file of release 0.5.0 or earlier */
    private record Stored(
            UUID hostId, int incarnation, @Nullable Address address) {}

    /**
     * Loads or creates the identity, and makes its next incarnation durable. A directory that no cluster knows keeps its host ID
     * only at the same address, because a machine image gives several nodes a copy of it.
     */
    public static Identity startIncarnation(Files files, RandomGenerator random, Address address, boolean hasJoined) {
        Identity identity = Optional.ofNullable(files.read(FILE_NAME, Identity::readStored))
                .filter(stored -> hasJoined || isDisclosed(files) || address.equals(stored.address))
                .map(stored -> new Identity(stored.hostId, stored.incarnation + 1))
                .orElseGet(() -> new Identity(createUuid(random), 1));
        files.write(FILE_NAME, buffer -> {
            Encoding.writeUuid(buffer, identity.hostId);
            Encoding.writeAddress(buffer.writeInt(identity.incarnation), address);
        });
        return identity;
    }

    /** Must precede each message with which a cluster can register the host ID. */
    public static void markDisclosed(Files files) {
        if (!isDisclosed(files)) {
            files.write(DISCLOSURE_FILE_NAME, _ -> {});
        }
    }

    private static boolean isDisclosed(Files files) {
        return files.read(DISCLOSURE_FILE_NAME, _ -> true) != null;
    }

    /** A well-formed UUID from an injected random source, which {@link UUID#randomUUID} does not accept. */
    private static UUID createUuid(RandomGenerator random) {
        byte[] name = new byte[16];
        random.nextBytes(name);
        return UUID.nameUUIDFromBytes(name);
    }

    private static Stored readStored(ByteBuf buffer) {
        return new Stored(
                Encoding.readUuid(buffer),
                buffer.readInt(),
                buffer.readableBytes() == Files.CHECKSUM_BYTES ? null : Encoding.readAddress(buffer));
    }
}
