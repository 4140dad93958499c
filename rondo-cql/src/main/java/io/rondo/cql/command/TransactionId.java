package io.rondo.cql.command;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.syntax.RoleStatement.Resource;
import io.rondo.cql.type.Literals;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.Values;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a query on {@code system.transactions} names.
 *
 * @param table one that the request writes. Without it, nothing shows which roles may send the request.
 */
public record TransactionId(
        long token, RequestId requestId, @Nullable Resource table) {
    private static final Pattern FORMAT = Pattern.compile("([^:]*):([^:]*)(?::([^:.]+)\\.([^:.]+))?");

    public static TransactionId parse(String text) {
        Matcher parts = FORMAT.matcher(text.strip());
        if (!parts.matches()) {
            throw invalid("A transaction ID has the form '<token>:<request UUID>[:<keyspace>.<table>]', got '%.100s'"
                    .formatted(text));
        }
        long token = Values.toLong(Literals.parse(NativeType.BIGINT, parts.group(1)));
        if (token == Long.MIN_VALUE) {
            throw invalid("No partition has the token " + token);
        }
        return new TransactionId(
                token,
                RequestId.parse(Literals.parse(NativeType.UUID, parts.group(2))),
                parts.group(3) == null ? null : new Resource(parts.group(3), parts.group(4)));
    }

    @Override
    public String toString() {
        return token + ":" + requestId + (table == null ? "" : ":" + table.keyspace() + "." + table.table());
    }
}
