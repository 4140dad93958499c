package io.rondo.cql.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;

import io.rondo.cql.Murmur3Partitioner;
import io.rondo.cql.StoredValue;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.FormerColumn;
import io.rondo.cql.schema.Index;
import io.rondo.cql.schema.Keyspace;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.Table;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.UserType;
import java.net.InetSocketAddress;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rows of the system tables, as Java values by column name. A row may name columns that its table lacks. */
final class SystemRows {
    private final ClusterView cluster;
    private final StoredValue.Snapshot<Schema> schema;

    SystemRows(ClusterView cluster, StoredValue.Snapshot<Schema> schema) {
        this.cluster = cluster;
        this.schema = schema;
    }

    Stream<Map<String, Object>> getRows(Table table) {
        Stream<Keyspace> keyspaces = SystemSchema.getAllKeyspaces(schema.value())
                .filter(keyspace -> SystemSchema.isVirtualKeyspace(keyspace.name())
                        == table.keyspace().equals(SystemSchema.VIRTUAL_KEYSPACE));
        return switch (table.name()) {
            case "local" -> Stream.of(describeNode(cluster.getLocalNode(), schema.version()));
            case "peers", "peers_v2" ->
                cluster.getPeers().stream().map(peer -> describeNode(peer, peer.schemaVersion()));
            case "keyspaces" ->
                Stream.concat(keyspaces, getPlaceholderKeyspaces(table)).map(this::describeKeyspace);
            case "types" ->
                keyspaces
                        .flatMap(keyspace -> keyspace.types().values().stream())
                        .map(SystemRows::describeType);
            case "tables" -> getTables(keyspaces).map(SystemRows::describeTable);
            case "columns" ->
                getTables(keyspaces)
                        .flatMap(owner -> owner.columns().stream()
                                .map(column -> describeColumn(owner.keyspace(), owner.name(), column)));
            case "indexes" ->
                getTables(keyspaces)
                        .flatMap(owner -> owner.indexes().stream().map(index -> describeIndex(owner, index)));
            case "dropped_columns" ->
                schema.value().history().formerColumns().stream()
                        .filter(FormerColumn::isDropped)
                        .map(former -> describeColumn(former.keyspace(), former.table(), former.column()));
            default -> Stream.of();
        };
    }

    private Stream<Keyspace> getPlaceholderKeyspaces(Table table) {
        return table.keyspace().equals(SystemSchema.VIRTUAL_KEYSPACE)
                ? Stream.of()
                : SystemSchema.getPlaceholderKeyspaces(schema.value());
    }

    private static Stream<Table> getTables(Stream<Keyspace> keyspaces) {
        return keyspaces.flatMap(keyspace -> keyspace.tables().values().stream());
    }

    private Map<String, Object> describeNode(ClusterView.Node node, long schemaVersion) {
        InetSocketAddress peer = node.peerAddress();
        InetSocketAddress client = node.clientAddress();
        return Map.ofEntries(
                entry("key", "local"),
                entry("bootstrapped", "COMPLETED"),
                entry("cluster_name", cluster.getClusterName()),
                entry("cql_version", SystemSchema.CQL_VERSION),
                entry("native_protocol_version", "4"),
                entry("partitioner", Murmur3Partitioner.NAME),
                entry("release_version", SystemSchema.RELEASE_VERSION),
                entry("peer", peer.getAddress()),
                entry("peer_port", peer.getPort()),
                entry("broadcast_address", peer.getAddress()),
                entry("broadcast_port", peer.getPort()),
                entry("listen_address", peer.getAddress()),
                entry("listen_port", peer.getPort()),
                entry("rpc_address", client.getAddress()),
                entry("rpc_port", client.getPort()),
                entry("native_address", client.getAddress()),
                entry("native_port", client.getPort()),
                entry("data_center", node.datacenter()),
                entry("rack", node.zone()),
                entry("host_id", node.hostId()),
                entry("schema_version", createUuid("schema " + schemaVersion)),
                entry("tokens", node.tokens().stream().map(String::valueOf).collect(Collectors.toSet())));
    }

    private Map<String, Object> describeKeyspace(Keyspace keyspace) {
        return Map.of(
                "keyspace_name",
                keyspace.name(),
                "durable_writes",
                true,
                "replication",
                SystemSchema.getReplicationOptions(keyspace, cluster.getReplication()));
    }

    private static Map<String, Object> describeType(UserType type) {
        return Map.of(
                "keyspace_name",
                type.keyspace(),
                "type_name",
                type.name(),
                "field_names",
                type.fieldNames(),
                "field_types",
                type.fieldTypes().stream().map(DataType::toString).toList());
    }

    /** Drivers read the maps without a null check, and cqlengine refuses an option without a value. The tuning options have no effect. */
    private static Map<String, Object> describeTable(Table table) {
        boolean hasCounters = table.columns().stream().anyMatch(column -> column.type() == NativeType.COUNTER);
        return Map.ofEntries(
                Map.entry("keyspace_name", table.keyspace()),
                Map.entry("table_name", table.name()),
                Map.entry("id", createUuid(table + " " + table.id())),
                Map.entry("flags", hasCounters ? Set.of("compound", "counter") : Set.of("compound")),
                Map.entry("comment", table.comment()),
                Map.entry("default_time_to_live", table.defaultTtlSeconds()),
                Map.entry("cdc", table.hasChangeFeed()),
                Map.entry("caching", Map.of()),
                Map.entry("compaction", Map.of()),
                Map.entry("compression", Map.of()),
                Map.entry("extensions", Map.of()),
                Map.entry("additional_write_policy", "99p"),
                Map.entry("bloom_filter_fp_chance", 0.01),
                Map.entry("crc_check_chance", 1.0),
                Map.entry("dclocal_read_repair_chance", 0.0),
                Map.entry("gc_grace_seconds", 864_000),
                Map.entry("max_index_interval", 2048),
                Map.entry("memtable_flush_period_in_ms", 0),
                Map.entry("min_index_interval", 128),
                Map.entry("read_repair", "BLOCKING"),
                Map.entry("read_repair_chance", 0.0),
                Map.entry("speculative_retry", "99p"));
    }

    private static Map<String, Object> describeColumn(String keyspace, String table, Column column) {
        return Map.of(
                "keyspace_name", keyspace,
                "table_name", table,
                "column_name", column.name(),
                "column_name_bytes", column.name().getBytes(UTF_8),
                "clustering_order",
                        column.kind() != Column.Kind.CLUSTERING ? "none" : column.isDescending() ? "desc" : "asc",
                "kind", column.kind().name().toLowerCase(Locale.ROOT),
                "position", column.position(),
                "type", column.type().toString());
    }

    private static Map<String, Object> describeIndex(Table table, Index index) {
        String target = Describer.formatIndexTarget(table, index);
        return Map.of(
                "keyspace_name", table.keyspace(),
                "table_name", table.name(),
                "index_name", index.name(),
                "kind", "COMPOSITES",
                "options", index.isUnique() ? Map.of("target", target, "unique", "true") : Map.of("target", target));
    }

    private static UUID createUuid(String name) {
        return UUID.nameUUIDFromBytes(name.getBytes(UTF_8));
    }
}
