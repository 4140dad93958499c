package io.rondo.cql.ddl;

import static io.rondo.cql.row.Limits.MAX_TTL_SECONDS;

import io.rondo.cql.CqlException;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.syntax.Expression.Literal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Checks and applies the WITH options of keyspaces and tables. */
final class Options {

    /** Options that tune Cassandra's storage and read repair. None of them changes a result. */
    private static final Set<String> IGNORED_TABLE_OPTIONS = Set.of(
            "additional_write_policy",
            "allow_auto_snapshot",
            "bloom_filter_fp_chance",
            "caching",
            "compaction",
            "compression",
            "crc_check_chance",
            "dclocal_read_repair_chance",
            "extensions",
            "fast_path",
            "gc_grace_seconds",
            "incremental_backups",
            "max_index_interval",
            "memtable",
            "memtable_flush_period_in_ms",
            "min_index_interval",
            "read_repair",
            "read_repair_chance",
            "speculative_retry",
            "transactional_migration_from",
            "transactional_mode");

    private Options() {}

    static void checkKeyspaceOptions(
            Map<String, Expression> options, Replication replication, Collection<String> warnings) {
        options.forEach((name, value) -> {
            switch (name) {
                case "replication" -> replication.checkOptions(readMap(name, value), warnings);
                case "durable_writes" -> {
                    if (!readBoolean(name, value)) {
                        warnings.add("durable_writes = false is ignored: every write is durable");
                    }
                }
                default -> throw createUnknownOptionError(name);
            }
        });
    }

    static Table applyTableOptions(Table table, Map<String, Expression> options, Collection<String> warnings) {
        int ttlSeconds = table.defaultTtlSeconds();
        String comment = table.comment();
        boolean hasChangeFeed = table.hasChangeFeed();
        List<String> ignored = new ArrayList<>();
        for (Map.Entry<String, Expression> option : options.entrySet()) {
            String name = option.getKey();
            switch (name) {
                case "comment" -> comment = readScalar(name, option.getValue());
                case "default_time_to_live" -> ttlSeconds = parseTtl(readScalar(name, option.getValue()));
                case "cdc" -> hasChangeFeed = readBoolean(name, option.getValue());
                case MigrationEditor.OPTION_NAME -> {}
                case "id" -> throw CqlException.unsupported("choosing the ID of a table");
                default -> {
                    if (!IGNORED_TABLE_OPTIONS.contains(name)) {
                        throw createUnknownOptionError(name);
                    }
                    ignored.add(name);
                }
            }
        }
        if (!ignored.isEmpty()) {
            warnings.add("These table options have no effect: " + String.join(", ", ignored));
        }
        return table.withOptions(ttlSeconds, comment).withChangeFeed(hasChangeFeed);
    }

    private static int parseTtl(String text) {
        if (!text.matches("[0-9]{1,9}") || Integer.parseInt(text) > MAX_TTL_SECONDS) {
            throw CqlException.configuration(
                    "default_time_to_live must be from 0 to " + MAX_TTL_SECONDS + ", but is " + text);
        }
        return Integer.parseInt(text);
    }

    private static boolean readBoolean(String name, Expression value) {
        return switch (readScalar(name, value).toLowerCase(Locale.ROOT)) {
            case "true" -> true;
            case "false" -> false;
            default -> throw CqlException.syntax("Property '" + name + "' must be true or false");
        };
    }

    private static String readScalar(String name, Expression value) {
        if (value instanceof Literal literal) {
            return literal.text();
        }
        throw CqlException.syntax("Property '" + name + "' must be given as a constant");
    }

    static Map<String, String> readMap(String name, Expression value) {
        if (!(value instanceof Expression.MapLiteral map)) {
            throw CqlException.configuration("Property '" + name + "' must be a map with at least one entry");
        }
        Map<String, String> entries = new LinkedHashMap<>();
        map.entries().forEach(entry -> entries.put(readScalar(name, entry.key()), readScalar(name, entry.value())));
        return entries;
    }

    private static CqlException createUnknownOptionError(String name) {
        return CqlException.syntax("Unknown property '" + name + "'");
    }
}
