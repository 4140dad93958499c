package io.rondo.cql.request;

import com.datastax.oss.protocol.internal.ProtocolConstants.SchemaChangeTarget;
import com.datastax.oss.protocol.internal.ProtocolConstants.SchemaChangeType;
import com.datastax.oss.protocol.internal.response.event.SchemaChangeEvent;
import io.rondo.cql.StoredValue;
import io.rondo.cql.auth.AccessControl;
import io.rondo.cql.ddl.SchemaDiff;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.syntax.RoleStatement.Resource;
import io.rondo.protocol.api.Register;
import org.jspecify.annotations.Nullable;

/** Resets the grants on a keyspace or table in the command that creates or drops it for {@code session}. */
record SchemaGrants(AccessControl accessControl, Session session) implements StoredValue.JointUpdate<Schema> {
    private static boolean affectsGrants(SchemaChangeEvent event) {
        return !event.changeType.equals(SchemaChangeType.UPDATED) && !event.target.equals(SchemaChangeTarget.TYPE);
    }

    @Override
    public Register.@Nullable Update createUpdate(StoredValue.Change<Schema> change) {
        return SchemaDiff.compute(change.before(), change.after()).stream()
                .filter(SchemaGrants::affectsGrants)
                .findFirst()
                .map(event -> accessControl.createGrantReset(
                        new Resource(event.keyspace, event.object),
                        event.changeType.equals(SchemaChangeType.CREATED) ? session.getIdentity(accessControl) : null))
                .orElse(null);
    }
}
