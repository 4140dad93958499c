package io.rondo.drivertests;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.mapper.annotations.CqlName;
import com.datastax.oss.driver.api.mapper.annotations.Dao;
import com.datastax.oss.driver.api.mapper.annotations.DaoFactory;
import com.datastax.oss.driver.api.mapper.annotations.Delete;
import com.datastax.oss.driver.api.mapper.annotations.Entity;
import com.datastax.oss.driver.api.mapper.annotations.Insert;
import com.datastax.oss.driver.api.mapper.annotations.Mapper;
import com.datastax.oss.driver.api.mapper.annotations.PartitionKey;
import com.datastax.oss.driver.api.mapper.annotations.Query;
import io.rondo.plugin.ExactlyOnceSession;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MapperTest extends PluginTestBase {
    @Entity
    @CqlName("wallets")
    public record Wallet(String player, int coins) {
        @Override
        @PartitionKey
        public String player() {
            return player;
        }
    }

    @Dao
    public interface WalletDao {
        @Insert(ifNotExists = true)
        boolean insertWallet(Wallet wallet);

        @Query("UPDATE wallets SET coins += :amount WHERE player = :player")
        CompletableFuture<Void> addCoins(String player, int amount);

        @Delete(ifExists = true)
        boolean deleteWallet(Wallet wallet);
    }

    @Mapper
    public interface GameMapper {
        @DaoFactory
        WalletDao getWalletDao();
    }

    @Test
    void writesOfADaoApplyOnce() {
        try (CqlSession session = ExactlyOnceSession.wrap(openProxySession())) {
            WalletDao wallets =
                    new MapperTest_GameMapperBuilder(session).build().getWalletDao();
            Wallet wallet = new Wallet(createPlayerName("late"), 10);

            assertThat(wallets.insertWallet(wallet)).isTrue();
            assertThat(wallets.insertWallet(wallet)).isFalse();
            wallets.addCoins(wallet.player(), 5).join();

            assertThat(readCoins(wallet.player())).isEqualTo(15);
            assertThat(wallets.deleteWallet(wallet)).isTrue();
        }
    }
}
