package io.rondo.drivertests;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.CqlSessionBuilder;
import java.net.InetSocketAddress;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;

/** A keyspace that the plug-in reaches through the proxy of resends/fault_proxy.py. */
abstract class PluginTestBase {
    static final String KEYSPACE = "java_plugin";
    static final String HOST = System.getenv("RONDO_HOSTS").split(",", -1)[0];
    static final int PROXY_PORT = Integer.parseInt(System.getenv("RONDO_PROXY_PORT"));

    static CqlSession direct;

    @BeforeAll
    static void createKeyspace() {
        direct = createBuilder(9042).build();
        direct.execute("CREATE KEYSPACE " + KEYSPACE + " WITH replication = {'class': 'NetworkTopologyStrategy'}");
        direct.execute("USE " + KEYSPACE);
        direct.execute("CREATE TABLE wallets (player text PRIMARY KEY, coins int, version bigint)");
    }

    @AfterAll
    static void dropKeyspace() {
        direct.execute("DROP KEYSPACE " + KEYSPACE);
        direct.close();
    }

    static CqlSession openProxySession() {
        return createBuilder(PROXY_PORT).withKeyspace(KEYSPACE).build();
    }

    static String createPlayerName(String fault) {
        return "fault:" + fault + ":" + UUID.randomUUID();
    }

    static String createWallet(String fault, int coins) {
        String player = createPlayerName(fault);
        direct.execute("INSERT INTO wallets (player, coins) VALUES (?, ?)", player, coins);
        return player;
    }

    static int readCoins(String player) {
        return direct.execute("SELECT coins FROM wallets WHERE player = ?", player)
                .one()
                .getInt(0);
    }

    private static CqlSessionBuilder createBuilder(int port) {
        return CqlSession.builder()
                .addContactPoint(new InetSocketAddress(HOST, port))
                .withLocalDatacenter("dc1");
    }
}
