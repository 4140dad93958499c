package io.rondo.membership.runtime;

import io.rondo.membership.state.Encoding;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Names a data directory and one run of the node on it.
 *
 * @param incarnation starts at 1
 */
public record Identity(UUID hostId, int incarnation) {
    public static final String FILE_NAME = "identity";

    /** Loads or creates the identity, and makes its next incarnation durable. */
    public static Identity startIncarnation(Files files, RandomGenerator random) {
        Identity stored = files.read(FILE_NAME, buffer -> new Identity(Encoding.readUuid(buffer), buffer.readInt()));
        Identity identity = stored == null
                ? new Identity(createUuid(random), 1)
                : new Identity(stored.hostId, stored.incarnation + 1);
        files.write(FILE_NAME, buffer -> {
            Encoding.writeUuid(buffer, identity.hostId);
            buffer.writeInt(identity.incarnation);
        });
        return identity;
    }

    /** A well-formed UUID from an injected random source, which {@link UUID#randomUUID} does not accept. */
    public static UUID createUuid(RandomGenerator random) {
        byte[] name = new byte[16];
        random.nextBytes(name);
        return UUID.nameUUIDFromBytes(name);
    }
}
