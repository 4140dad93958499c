package io.rondo.cql.ddl;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import io.rondo.cql.CqlException;

/** CREATE met an existing keyspace or table. */
public final class AlreadyExistsException extends CqlException {
    private final String keyspace;
    private final String table;

    AlreadyExistsException(String keyspace, String table) {
        super(
                ErrorCode.ALREADY_EXISTS,
                (table.isEmpty() ? "Keyspace " + keyspace : "Table " + keyspace + "." + table) + " already exists");
        this.keyspace = keyspace;
        this.table = table;
    }

    public String getKeyspace() {
        return keyspace;
    }

    /** Empty if the keyspace is what exists. */
    public String getTable() {
        return table;
    }
}
