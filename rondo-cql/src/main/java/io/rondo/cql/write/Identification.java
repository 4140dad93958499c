package io.rondo.cql.write;

import io.rondo.cql.CqlException;
import io.rondo.cql.command.OutcomeLookup;
import io.rondo.cql.command.RequestId;
import io.rondo.cql.command.TransactionId;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.plan.RequestMode;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaScope;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.syntax.RoleStatement.Resource;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers a request in the mode {@link RequestMode#IDENTIFY}. The answer is an error, because drivers decode the rows of a prepared
 * statement by its own columns. The plug-ins match its text.
 */
public final class Identification {
    private static final String PREFIX = "Transaction ID: ";

    private Identification() {}

    /** The answer for a request that writes nothing. */
    static CqlException createEmptyAnswer() {
        return CqlException.configuration(PREFIX + "none");
    }

    /**
     * Ends {@code execution} with its transaction ID.
     *
     * @param tokens that of one partition of the request, under each partition key that its table has had; not empty
     */
    public static void reportTransactionId(
            Execution execution, List<OutcomeLocator.Source> sources, RequestId id, LongSet tokens) {
        // Without logins a table decides nothing, and a node of release 0.7.0 cannot parse it.
        Resource table = execution.getCaller().findRequester() != null
                        && execution.getCluster().getFeatureLevel().supportsRelease08()
                ? findWrittenTable(sources)
                : null;
        OutcomeLookup.selectStatusToken(
                execution,
                id,
                tokens,
                token -> execution.fail(CqlException.configuration(PREFIX + new TransactionId(token, id, table))));
    }

    private static @Nullable Resource findWrittenTable(List<OutcomeLocator.Source> sources) {
        return sources.stream()
                .flatMap(source -> source.statement()
                        .streamParts()
                        .filter(DataStatement.Modification.class::isInstance)
                        .map(write -> new Resource(
                                new SchemaScope(Schema.EMPTY, source.keyspace()).getKeyspaceName(write.table()),
                                write.table().name())))
                .findFirst()
                .orElse(null);
    }
}
