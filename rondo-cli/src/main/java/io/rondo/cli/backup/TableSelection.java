package io.rondo.cli.backup;

import static java.util.Objects.requireNonNull;

import io.rondo.cli.CommandException;
import io.rondo.cql.CqlException;
import io.rondo.cql.row.Partition;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Table;
import io.rondo.cql.schema.TableRestore;
import io.rondo.server.backup.BackupMetadata;
import io.rondo.server.format.Json;
import io.rondo.server.restore.TableRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A table of an archive, and the new table of a live cluster that receives its rows.
 *
 * @param partitions the values of the partition key of each selected partition, or none to select all
 */
public record TableSelection(Name source, Name target, List<List<String>> partitions) {
    /** A table's name with its keyspace. */
    public record Name(String keyspace, String table) {
        private static final Pattern PATTERN =
                Pattern.compile("(\\w{1,192}|\"\\w{1,192}\")\\.(\\w{1,192}|\"\\w{1,192}\")");

        /** As in CQL, only a name in double quotes keeps its case. */
        public static Name parse(String text) {
            Matcher parts = PATTERN.matcher(text);
            if (!parts.matches()) {
                throw new CommandException("invalid table name '" + text + "'; expected KEYSPACE.TABLE");
            }
            return new Name(unquoteName(parts.group(1)), unquoteName(parts.group(2)));
        }

        @Override
        public String toString() {
            return keyspace + "." + table;
        }

        private static String unquoteName(String name) {
            return name.startsWith("\"") ? name.substring(1, name.length() - 1) : name.toLowerCase(Locale.ROOT);
        }
    }

    TableRequest createRequest(BackupMetadata archived, TableRestore restore) {
        return new TableRequest(
                archived.schema(), source.keyspace(), source.table(), target.keyspace(), target.table(), restore);
    }

    /** Equal for two selections of the same rows. */
    String computeDigest() {
        return UUID.nameUUIDFromBytes(Json.encodeLine(this)).toString();
    }

    /** The serialized keys of the partitions of {@code table}. Values have the syntax of strings in {@code INSERT JSON}. */
    List<byte[]> serializePartitionKeys(Table table) {
        List<Column> columns = table.getPartitionKey();
        List<String> names = columns.stream().map(Column::name).toList();
        List<byte[]> keys = new ArrayList<>();
        for (List<String> fields : partitions) {
            if (fields.size() != columns.size()) {
                throw new CommandException("partition %s has %d values, but the partition key of %s is %s"
                        .formatted(fields, fields.size(), table, names));
            }
            try {
                List<byte[]> values = IntStream.range(0, columns.size())
                        .mapToObj(index -> requireNonNull(io.rondo.cql.type.Json.parse(
                                columns.get(index).type(), Json.format(fields.get(index)))))
                        .toList();
                byte[] key = Partition.serializeKey(values);
                var _ = Partition.create(table.id(), key);
                keys.add(key);
            } catch (CqlException e) {
                boolean isHeader = keys.isEmpty() && partitions.size() > 1 && fields.equals(names);
                if (!isHeader) {
                    throw new CommandException("invalid partition %s: %s".formatted(fields, e.getMessage()), e);
                }
            }
        }
        return keys;
    }
}
