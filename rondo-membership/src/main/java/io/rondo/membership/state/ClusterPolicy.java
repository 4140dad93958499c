package io.rondo.membership.state;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.codec.Wire;
import java.math.BigInteger;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * What operators have set for every node of the cluster. This module stores the entries without interpreting them.
 *
 * @param settings configuration values by key, which override those of each node's file
 * @param revokedSerialNumbers of the certificates that no node accepts
 */
public record ClusterPolicy(Map<String, String> settings, Set<BigInteger> revokedSerialNumbers) {
    public static final ClusterPolicy EMPTY = new ClusterPolicy(Map.of(), Set.of());

    /** Sorts the entries, so that equal policies have equal encodings. */
    public ClusterPolicy {
        settings = Collections.unmodifiableMap(new TreeMap<>(settings));
        revokedSerialNumbers = Collections.unmodifiableSet(new TreeSet<>(revokedSerialNumbers));
    }

    public ClusterPolicy withSettings(Map<String, String> newValues, Collection<String> removedKeys) {
        Map<String, String> merged = new TreeMap<>(settings);
        removedKeys.forEach(merged::remove);
        merged.putAll(newValues);
        return new ClusterPolicy(merged, revokedSerialNumbers);
    }

    public ClusterPolicy withRevocation(BigInteger serialNumber, boolean isRevoked) {
        Set<BigInteger> serialNumbers = new TreeSet<>(revokedSerialNumbers);
        if (isRevoked) {
            serialNumbers.add(serialNumber);
        } else {
            serialNumbers.remove(serialNumber);
        }
        return new ClusterPolicy(settings, serialNumbers);
    }

    void writeTo(ByteBuf buffer) {
        Wire.writeList(buffer, List.copyOf(settings.entrySet()), (output, entry) -> {
            Encoding.writeString(output, entry.getKey());
            Encoding.writeString(output, entry.getValue());
        });
        Wire.writeList(
                buffer,
                List.copyOf(revokedSerialNumbers),
                (output, number) -> Wire.writeBytes(output, number.toByteArray()));
    }

    static ClusterPolicy readFrom(ByteBuf buffer) {
        return new ClusterPolicy(
                Wire.readList(buffer, input -> Map.entry(Encoding.readString(input), Encoding.readString(input)))
                        .stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (_, last) -> last)),
                Set.copyOf(Wire.readList(buffer, input -> new BigInteger(Wire.readBytes(input)))));
    }
}
