package io.rondo.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.membership.state.Address;
import io.rondo.membership.state.NodeDescriptor;
import io.rondo.protocol.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
    private static final String MINIMAL = "zone: a\ndata_directory: data\n";

    @TempDir
    private Path directory;

    @Test
    void defaultsToLoopbackWithoutFaultInjection() throws IOException {
        NodeConfig config = parse(MINIMAL + "loop_count: 1\n");

        assertThat(config.getDescriptor())
                .isEqualTo(new NodeDescriptor(new Address("127.0.0.1", 7000), 9042, 9180, "a"));
        assertThat(config.dataDirectory()).isEqualTo(directory.resolve("data"));
        assertThat(config.faultFile()).isNull();
        assertThat(config.engineSettings().apply(4)).isEqualTo(Settings.createDefault());
    }

    @Test
    void defaultStreamingRateGrowsWithTheLoopsUpToALimit() throws IOException {
        assertThat(parse(MINIMAL + "loop_count: 4\n").engineSettings().apply(4).snapshotBytesPerSecond())
                .isEqualTo(256L << 20);
        assertThat(parse(MINIMAL + "loop_count: 16\n")
                        .engineSettings()
                        .apply(16)
                        .snapshotBytesPerSecond())
                .isEqualTo(640L << 20);
    }

    @Test
    void readsByteOrderMarkCarriageReturnsAndScalarsAsTyped() throws IOException {
        NodeConfig config = parse("""
                \uFEFF# node
                zone: 1.10
                data_directory: data
                storage_memory_bytes: 2 GiB
                seeds:
                  - 127.0.0.2
                  - 127.0.0.3:7001
                  - '[::1]:7002'
                """.replace("\n", "\r\n"));

        assertThat(config.getDescriptor().zone()).isEqualTo("1.10");
        assertThat(config.storageMemoryBytes()).isEqualTo(2L << 30);
        assertThat(config.membership().seeds())
                .containsExactly(
                        new Address("127.0.0.2", 7000),
                        new Address("127.0.0.3", 7001),
                        new Address("0:0:0:0:0:0:0:1", 7002));
    }

    @Test
    void advertisesOtherAddressesThanItListensOn() throws IOException {
        String text = MINIMAL + "address: 0.0.0.0\nbroadcast_address: 192.0.2.1\n";
        NodeConfig config = parse(text + "insecure: true\nbroadcast_rpc_address: 192.0.2.2");

        assertThat(config.getSocketAddress(7000).getAddress().isAnyLocalAddress())
                .isTrue();
        assertThat(config.getDescriptor().address()).isEqualTo(new Address("192.0.2.1", 7000));
        assertThat(config.getDescriptor().getClientAddress()).isEqualTo(new Address("192.0.2.2", 9042));
        assertThat(parse(text + "insecure: true")
                        .getDescriptor()
                        .getClientAddress()
                        .host())
                .isEqualTo("192.0.2.1");
        assertThatThrownBy(() -> parse(text)).hasMessageContaining("--insecure");
    }

    @Test
    void flagOverridesFile() throws IOException {
        ConfigValues values = load(MINIMAL);
        values.override("zone", "b");

        assertThat(NodeConfig.parse(values).getDescriptor().zone()).isEqualTo("b");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            sedes: [127.0.0.2]          | unknown key 'sedes'
            loop_count: 65              | loop_count is '65': expected an integer from 1 to 64
            client_port: many           | client_port is 'many'
            storage_memory_bytes: 1KiB  | expected at least 16777216 bytes
            history_bytes: 2GB          | KiB, MiB, GiB
            insecure: maybe             | expected true or false
            address: 0.0.0.0            | at which others reach this node
            seeds: '[::g]'              | cannot resolve the host
            seeds: {host: a}            | seeds: expected a scalar
            tls_directory: ~/tls        | without '~'
            zone: b                     | 'zone'
            """)
    void errorNamesKeyAndLine(String line, String expectedMessage) {
        assertThatThrownBy(() -> parse(MINIMAL + line + "\n"))
                .isInstanceOf(ConfigException.class)
                .hasMessageContainingAll("node.yaml:3", expectedMessage);
    }

    @Test
    void refusesMalformedAndIncompleteFiles() {
        assertThatThrownBy(() -> parse("zone:a")).hasMessageContaining("node.yaml:1: expected 'key: value'");
        assertThatThrownBy(() -> parse("zone: a\n\tseeds: b")).isInstanceOf(ConfigException.class);
        assertThatThrownBy(() -> parse("")).hasMessageContaining("zone is required");
    }

    @Test
    void refusesAddressBeyondLoopbackWithoutSecurity() throws IOException {
        String exposed = MINIMAL + "address: 192.0.2.1\n";

        assertThatThrownBy(() -> parse(exposed)).hasMessageContainingAll("tls_directory", "--insecure");
        assertThat(parse(exposed + "insecure: true").tlsDirectory()).isNull();
        assertThat(parse(exposed + "tls_directory: tls").tlsDirectory()).isEqualTo(directory.resolve("tls"));
    }

    @Test
    void omitsSeedWhoseNameDoesNotResolve() throws IOException {
        // The resolver refuses a label of over 63 characters without a query.
        NodeConfig config = parse(MINIMAL + "seeds: [" + "a".repeat(64) + ".invalid, 127.0.0.2]");

        assertThat(config.membership().seeds()).containsExactly(new Address("127.0.0.2", 7000));
    }

    private NodeConfig parse(String text) throws IOException {
        return NodeConfig.parse(load(text));
    }

    private ConfigValues load(String text) throws IOException {
        ConfigValues values = new ConfigValues();
        values.load(Files.writeString(directory.resolve("node.yaml"), text));
        return values;
    }
}
