package io.rondo.cql.write;

import io.rondo.cql.Murmur3Partitioner;
import io.rondo.cql.bytes.Digest;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.type.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hash of a statement and the tables that it names, equal on every node and in every release. Computed for the first
 * request with an ID.
 */
final class StatementHash {
    private final List<Table> tables;
    private final DataStatement statement;
    private volatile long hash;
    private volatile byte @Nullable [] digest;

    StatementHash(List<Table> tables, DataStatement statement) {
        this.tables = tables;
        this.statement = statement;
    }

    long getHash() {
        long known = hash;
        if (known == 0) {
            known = Murmur3Partitioner.getToken(Values.ofText(CanonicalText.LEGACY.format(tables, statement)));
            hash = known;
        }
        return known;
    }

    byte[] getDigest() {
        byte[] known = digest;
        if (known == null) {
            known = new Digest()
                    .addText(CanonicalText.UNAMBIGUOUS.format(tables, statement))
                    .toBytes();
            digest = known;
        }
        return known;
    }
}
