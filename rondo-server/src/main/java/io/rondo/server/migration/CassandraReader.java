package io.rondo.server.migration;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.CqlSessionBuilder;
import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import com.datastax.oss.driver.internal.core.config.typesafe.DefaultDriverConfigLoader;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import com.typesafe.config.ConfigParseOptions;
import io.rondo.cql.migration.SourceReader;
import io.rondo.cql.schema.Migration;
import io.rondo.server.config.Addresses;
import java.io.File;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the sources of migrations through the Java driver. A node has no session, and no thread for one, until a table needs it. */
public final class CassandraReader implements SourceReader {
    /** In driver.conf. A client waits for such a read, so it must not wait for a node that has stopped. */
    private static final String ON_DEMAND_PROFILE = "on-demand";

    /** Creating a session reads files and resolves names. */
    private final Executor executor =
            task -> Thread.ofPlatform().name("migration-connect").daemon().start(task);

    private final Map<Migration.Source, CompletableFuture<CqlSession>> sessions = new ConcurrentHashMap<>();

    /** The settings in the file of {@code source} take precedence. The session learns no schema, so it routes by no key. */
    public static CqlSessionBuilder createSessionBuilder(Migration.Source source) {
        String configPath = source.driverConfigPath();
        Supplier<Config> config = () -> (configPath.isEmpty()
                        ? ConfigFactory.empty()
                        : ConfigFactory.parseFile(
                                new File(configPath),
                                ConfigParseOptions.defaults().setAllowMissing(false)))
                .withFallback(ConfigFactory.parseResources(CassandraReader.class, "driver.conf"))
                .withFallback(ConfigFactory.defaultReference())
                .resolve()
                .getConfig(DefaultDriverConfigLoader.DEFAULT_ROOT_PATH);
        return CqlSession.builder()
                .addContactPoints(Stream.of(source.hosts().split(",", -1))
                        .map(host -> Addresses.parse(host.strip(), Addresses.CLIENT_PORT))
                        .map(address -> new InetSocketAddress(address.host(), address.port()))
                        .toList())
                .withConfigLoader(new DefaultDriverConfigLoader(config, false));
    }

    /** The serialized values of {@code row}. */
    public static byte[] @Nullable [] copyValues(Row row) {
        byte[][] values = new byte[row.size()][];
        for (int index = 0; index < values.length; index++) {
            ByteBuffer value = row.getBytesUnsafe(index);
            if (value != null) {
                values[index] = new byte[value.remaining()];
                value.get(value.position(), values[index]);
            }
        }
        return values;
    }

    @Override
    public CompletableFuture<SourcePage> fetchPage(PageRequest request) {
        Migration migration = requireNonNull(request.table().migration());
        return getSession(migration.source())
                .thenCompose(session -> session.prepareAsync(
                                SimpleStatement.newInstance(request.query()).setIdempotent(true))
                        .thenCompose(query -> session.executeAsync(query.bind(request.firstToken(), request.lastToken())
                                .setConsistencyLevel(DefaultConsistencyLevel.valueOf(migration.consistency()))
                                .setExecutionProfileName(
                                        request.firstToken() == request.lastToken() ? ON_DEMAND_PROFILE : null)
                                .setPageSize(request.pageSize())
                                .setPagingState(
                                        request.pagingState() == null
                                                ? null
                                                : ByteBuffer.wrap(request.pagingState())))))
                .thenApply(CassandraReader::toPage);
    }

    @Override
    public void retainConnections(Set<Migration.Source> usedSources) {
        for (Migration.Source source : List.copyOf(sessions.keySet())) {
            CompletableFuture<CqlSession> session = usedSources.contains(source) ? null : sessions.remove(source);
            if (session != null) {
                var _ = session.thenAccept(CqlSession::closeAsync);
            }
        }
    }

    /** A session reconnects by itself, once it has connected. */
    private CompletableFuture<CqlSession> getSession(Migration.Source source) {
        return sessions.compute(
                source,
                (_, session) -> session != null && !session.isCompletedExceptionally()
                        ? session
                        : CompletableFuture.supplyAsync(
                                () -> createSessionBuilder(source).build(), executor));
    }

    private static SourcePage toPage(AsyncResultSet result) {
        List<byte[] @Nullable []> rows = new ArrayList<>(result.remaining());
        result.currentPage().forEach(row -> rows.add(copyValues(row)));
        ByteBuffer pagingState = result.getExecutionInfo().getPagingState();
        return new SourcePage(rows, pagingState == null ? null : ByteUtils.getArray(pagingState));
    }
}
