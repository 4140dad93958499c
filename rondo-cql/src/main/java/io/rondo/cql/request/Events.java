package io.rondo.cql.request;

import com.datastax.oss.protocol.internal.ProtocolConstants.StatusChangeType;
import com.datastax.oss.protocol.internal.ProtocolConstants.TopologyChangeType;
import com.datastax.oss.protocol.internal.response.Event;
import com.datastax.oss.protocol.internal.response.event.StatusChangeEvent;
import com.datastax.oss.protocol.internal.response.event.TopologyChangeEvent;
import io.rondo.cql.StoredValue;
import io.rondo.cql.ddl.SchemaDiff;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.system.ClusterView;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** Turns changes of the schema and the cluster into the events that drivers register for. */
public final class Events {
    public static final String MOVED_NODE = "MOVED_NODE";

    private final StoredValue<Schema> schema;
    private final Consumer<Event> listener;
    private Schema announcedSchema;

    private Events(StoredValue<Schema> schema, Consumer<Event> listener) {
        this.schema = schema;
        this.listener = listener;
        announcedSchema = schema.getSnapshot().value();
    }

    static void subscribe(Environment environment, Consumer<Event> listener) {
        environment.schema().addListener(new Events(environment.schema(), listener)::announceSchema);
        environment.cluster().addListener((change, address) -> listener.accept(toEvent(change, address)));
    }

    private synchronized void announceSchema() {
        Schema current = schema.getSnapshot().value();
        SchemaDiff.compute(announcedSchema, current).forEach(listener);
        announcedSchema = current;
    }

    private static Event toEvent(ClusterView.Change change, InetSocketAddress address) {
        return switch (change) {
            case ADDED -> new TopologyChangeEvent(TopologyChangeType.NEW_NODE, address);
            case REMOVED -> new TopologyChangeEvent(TopologyChangeType.REMOVED_NODE, address);
            case MOVED -> new TopologyChangeEvent(MOVED_NODE, address);
            case UP -> new StatusChangeEvent(StatusChangeType.UP, address);
            case DOWN -> new StatusChangeEvent(StatusChangeType.DOWN, address);
        };
    }
}
