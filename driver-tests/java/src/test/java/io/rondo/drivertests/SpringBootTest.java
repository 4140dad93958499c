package io.rondo.drivertests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.CqlSessionBuilder;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import io.rondo.plugin.ExactlyOnceSession;
import io.rondo.plugin.TransactionStatus;
import io.rondo.plugin.UnknownOutcomeException;
import java.time.Duration;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.dao.DataAccessException;
import org.springframework.dao.OptimisticLockingFailureException;
import org.springframework.data.annotation.Id;
import org.springframework.data.annotation.Version;
import org.springframework.data.cassandra.core.ReactiveCassandraTemplate;
import org.springframework.data.cassandra.core.cql.CqlTemplate;
import org.springframework.data.cassandra.core.mapping.Table;
import org.springframework.data.cassandra.repository.CassandraRepository;
import org.springframework.data.cassandra.repository.Query;
import org.springframework.data.cassandra.repository.config.EnableCassandraRepositories;

class SpringBootTest extends PluginTestBase {
    @Table("wallets")
    public record Wallet(
            @Id String player, int coins, @Version Long version) {}

    public interface WalletRepository extends CassandraRepository<Wallet, String> {
        @Query("""
                BEGIN TRANSACTION
                  LET payer = (SELECT coins FROM wallets WHERE player = :payer);
                  IF payer.coins >= :price THEN
                    UPDATE wallets SET coins -= :price WHERE player = :payer;
                    UPDATE wallets SET coins += :price WHERE player = :payee;
                  END IF
                COMMIT TRANSACTION""")
        boolean payInTransaction(String payer, String payee, int price);

        @Query("""
                BEGIN BATCH
                  UPDATE wallets SET coins -= :price WHERE player = :payer IF coins >= :price;
                  UPDATE wallets SET coins += :price WHERE player = :payee IF EXISTS;
                APPLY BATCH""")
        ResultSet payInBatch(String payer, String payee, int price);

        @Query("UPDATE wallets SET coins -= :price WHERE player = :payer IF coins >= :price")
        boolean debitWallet(String payer, int price);
    }

    @EnableAutoConfiguration
    @EnableCassandraRepositories(considerNestedRepositories = true)
    static class Application {
        @Bean
        CqlSession createSession(CqlSessionBuilder builder) {
            return ExactlyOnceSession.wrap(builder.build());
        }
    }

    @AutoClose
    private static ConfigurableApplicationContext application;

    private final WalletRepository wallets = application.getBean(WalletRepository.class);

    @BeforeAll
    static void startApplication() {
        application = new SpringApplicationBuilder(Application.class)
                .properties(
                        "spring.main.banner-mode=off",
                        "spring.cassandra.contact-points=" + HOST + ":" + PROXY_PORT,
                        "spring.cassandra.config=classpath:application.conf",
                        "spring.cassandra.local-datacenter=dc1",
                        "spring.cassandra.keyspace-name=" + KEYSPACE)
                .run();
    }

    @Test
    void optimisticLockingSucceedsAfterATimeout() {
        Wallet saved = wallets.save(new Wallet(createPlayerName("late"), 10, null));
        application
                .getBean(ReactiveCassandraTemplate.class)
                .update(new Wallet(saved.player(), 7, saved.version()))
                .block();

        assertThrows(OptimisticLockingFailureException.class, () -> wallets.save(saved));
        assertThat(readCoins(saved.player())).isEqualTo(7);
    }

    @Test
    void booleanMethodReportsTheConditionOfATransaction() {
        checkPayments((payer, payee) -> wallets.payInTransaction(payer, payee, 7));
    }

    @Test
    void resultSetMethodReportsTheConditionsOfABatch() {
        checkPayments((payer, payee) -> wallets.payInBatch(payer, payee, 7).wasApplied());
    }

    @Test
    void booleanMethodReportsTheConditionOfAnUpdate() {
        String payer = createWallet("late", 10);

        assertThat(wallets.debitWallet(payer, 7)).isTrue();
        assertThat(wallets.debitWallet(payer, 7)).isFalse();
    }

    @Test
    void unknownOutcomeIsTheCauseOfTheTranslatedException() {
        CqlTemplate template =
                new CqlTemplate(ExactlyOnceSession.wrap(application.getBean(CqlSession.class), Duration.ZERO));
        String player = createWallet("silent", 0);

        DataAccessException error = assertThrows(
                DataAccessException.class, () -> template.execute("DELETE FROM wallets WHERE player = ?", player));

        assertThat(((UnknownOutcomeException) error.getCause()).getStatus()).isEqualTo(TransactionStatus.APPLIED);
    }

    private static void checkPayments(BiPredicate<String, String> paySevenCoins) {
        String payer = createWallet("late", 10);
        String payee = createWallet("", 0);

        assertThat(paySevenCoins.test(payer, payee)).isTrue();
        assertThat(paySevenCoins.test(payer, payee)).isFalse();

        assertThat(readCoins(payer)).isEqualTo(3);
        assertThat(readCoins(payee)).isEqualTo(7);
    }
}
