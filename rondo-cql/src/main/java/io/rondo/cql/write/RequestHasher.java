package io.rondo.cql.write;

import io.rondo.cql.CqlException;
import io.rondo.cql.Murmur3Partitioner;
import io.rondo.cql.bytes.Digest;
import io.rondo.cql.command.Fingerprint;
import io.rondo.cql.term.Term;
import io.rondo.cql.type.CollectionType;
import io.rondo.cql.type.ColumnSpec;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.ListType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.StructType;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Hashes a request as the client sent it. The command itself differs between retries if it calls now(). Both hashes are storage formats.
 */
record RequestHasher(List<StatementHash> statementHashes, List<ColumnSpec> variables) {
    private static final int UNSET_TAG = -2;
    private static final int COMPOSITE_TAG = -3;

    Fingerprint createFingerprint(byte[] @Nullable [] values) {
        return new Fingerprint(computeLegacyHash(values), computeDigest(values));
    }

    private long computeLegacyHash(byte[] @Nullable [] values) {
        long hash = 0;
        for (StatementHash statementHash : statementHashes) {
            hash = HashCommon.murmurHash3(hash + statementHash.getHash());
        }
        for (byte[] value : values) {
            long valueHash = value == null ? 1 : Term.isUnset(value) ? 2 : Murmur3Partitioner.getToken(value);
            hash = HashCommon.murmurHash3(hash + valueHash);
        }
        return hash;
    }

    private byte[] computeDigest(byte[] @Nullable [] values) {
        Digest digest = new Digest().addLong(statementHashes.size());
        statementHashes.forEach(hash -> digest.addBytes(hash.getDigest()));
        for (int index = 0; index < values.length; index++) {
            if (Term.isUnset(values[index])) {
                digest.addLong(UNSET_TAG);
            } else {
                addValue(digest, variables.get(index).type(), values[index]);
            }
        }
        return Arrays.copyOf(digest.toBytes(), Fingerprint.DIGEST_LENGTH);
    }

    /** Ignores what differs between serializations of one value: the order of a set or map, and trailing null fields. */
    private static Digest addValue(Digest digest, DataType type, byte @Nullable [] value) {
        if (value == null) {
            return digest.addBytes(null);
        }
        try {
            return switch (type) {
                case NativeType _ -> digest.addBytes(value);
                case StructType struct -> addFields(digest, struct, struct.unpack(value));
                case CollectionType collection -> addElements(digest, collection, collection.unpack(value));
            };
        } catch (CqlException | IndexOutOfBoundsException e) {
            // The list of IN may contain null, and a value that the statement does not use is not validated.
            return digest.addBytes(value);
        }
    }

    private static Digest addFields(Digest digest, StructType type, List<byte @Nullable []> fields) {
        int fieldCount = fields.size();
        while (fieldCount > 0 && fields.get(fieldCount - 1) == null) {
            fieldCount--;
        }
        digest.addLong(COMPOSITE_TAG).addLong(fieldCount);
        for (int index = 0; index < fieldCount; index++) {
            addValue(digest, type.getFieldType(index), fields.get(index));
        }
        return digest;
    }

    private static Digest addElements(Digest digest, CollectionType type, List<byte[]> elements) {
        digest.addLong(COMPOSITE_TAG);
        if (type instanceof ListType) {
            digest.addLong(elements.size());
            elements.forEach(element -> addValue(digest, type.getElementType(0), element));
            return digest;
        }
        int entryLength = type.getSubtypes().size();
        Map<byte[], Integer> indexesByKeyDigest = new TreeMap<>(Arrays::compare);
        for (int index = 0; index < elements.size(); index += entryLength) {
            indexesByKeyDigest.put(
                    addValue(new Digest(), type.getElementType(0), elements.get(index))
                            .toBytes(),
                    index);
        }
        digest.addLong(indexesByKeyDigest.size());
        indexesByKeyDigest.forEach((keyDigest, index) -> {
            digest.addBytes(keyDigest);
            if (entryLength > 1) {
                addValue(digest, type.getElementType(1), elements.get(index + 1));
            }
        });
        return digest;
    }
}
