package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlSession;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.dao.OptimisticLockingFailureException;
import org.springframework.data.annotation.Id;
import org.springframework.data.annotation.Version;
import org.springframework.data.cassandra.core.CassandraAdminTemplate;
import org.springframework.data.cassandra.core.CassandraPersistentEntitySchemaCreator;
import org.springframework.data.cassandra.core.convert.MappingCassandraConverter;
import org.springframework.data.cassandra.core.mapping.Indexed;
import org.springframework.data.cassandra.core.mapping.Table;
import org.springframework.data.cassandra.core.query.Criteria;
import org.springframework.data.cassandra.core.query.Query;
import org.springframework.data.cassandra.core.query.Update;
import org.springframework.data.cassandra.repository.CassandraRepository;
import org.springframework.data.cassandra.repository.support.CassandraRepositoryFactory;
import org.springframework.data.domain.PageRequest;
import org.springframework.data.domain.Pageable;
import org.springframework.data.domain.Slice;

class SpringDataIT {
    @Table("wallets")
    public record Wallet(
            @Id String player,
            @Indexed long coins,
            Set<String> badges,
            @Version Long version) {}

    public interface WalletRepository extends CassandraRepository<Wallet, String> {
        List<Wallet> findByCoins(long coins);

        Slice<Wallet> findByCoins(long coins, Pageable page);

        long countByCoins(long coins);

        boolean existsByCoins(long coins);
    }

    @Test
    void repositoryWithOptimisticLocking(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.start("--nodes 3");
            try (CqlSession session = cluster.connect(1)) {
                session.execute(
                        "CREATE KEYSPACE game WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
                session.execute("USE game");
                CassandraAdminTemplate template = new CassandraAdminTemplate(session, new MappingCassandraConverter());
                template.createTable(true, Wallet.class);
                new CassandraPersistentEntitySchemaCreator(
                                template.getConverter().getMappingContext(), template)
                        .createIndexes(true);
                WalletRepository wallets =
                        new CassandraRepositoryFactory(template).getRepository(WalletRepository.class);

                Wallet saved = wallets.save(new Wallet("ann", 10, Set.of("new"), null));
                Wallet updated = wallets.save(new Wallet("ann", 7, saved.badges(), saved.version()));
                assertThat(wallets.findById("ann")).contains(updated);
                assertThatThrownBy(() -> wallets.save(saved)).isInstanceOf(OptimisticLockingFailureException.class);
                assertThatThrownBy(() -> template.delete(saved)).isInstanceOf(OptimisticLockingFailureException.class);
                assertThatThrownBy(() -> wallets.save(new Wallet("ann", 0, Set.of(), null)))
                        .isInstanceOf(OptimisticLockingFailureException.class);

                template.update(
                        Query.query(Criteria.where("player").is("ann")),
                        Update.empty().addTo("badges").append("rich"),
                        Wallet.class);
                assertThat(wallets.findById("ann").orElseThrow().badges()).containsExactlyInAnyOrder("new", "rich");

                wallets.saveAll(Stream.of("bob", "cy")
                        .map(player -> new Wallet(player, 1, Set.of(), null))
                        .toList());
                assertThat(wallets.count()).isEqualTo(3);
                assertThat(wallets.findAllById(List.of("ann", "cy", "nobody"))).hasSize(2);
                Slice<Wallet> firstPage = wallets.findAll(PageRequest.of(0, 2));
                assertThat(firstPage).hasSize(2);
                assertThat(wallets.findAll(firstPage.nextPageable())).hasSize(1);

                assertThat(wallets.findByCoins(7)).extracting(Wallet::player).containsExactly("ann");
                assertThat(wallets.countByCoins(1)).isEqualTo(2);
                assertThat(wallets.existsByCoins(10)).isFalse();
                Slice<Wallet> firstMatch = wallets.findByCoins(1, PageRequest.of(0, 1));
                assertThat(firstMatch.and(wallets.findByCoins(1, firstMatch.nextPageable())))
                        .extracting(Wallet::player)
                        .containsExactlyInAnyOrder("bob", "cy");

                wallets.deleteAll();
                assertThat(wallets.existsById("ann")).isFalse();
            }
        }
    }
}
