package io.rondo.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.testing.S3Server;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class S3StoreTest extends ObjectStoreContract {
    private static S3Server server;

    @BeforeAll
    static void startServer(@TempDir Path serverDirectory) throws IOException, InterruptedException {
        server = new S3Server(serverDirectory);
        server.getSystemProperties().forEach(System::setProperty);
    }

    @AfterAll
    static void stopServer() throws IOException {
        server.close();
    }

    @Override
    String createEmptyLocation() {
        return "s3://%s/game archive/%s/".formatted(S3Server.BUCKET, UUID.randomUUID());
    }

    @Test
    void missingBucketIsNoMissingObject() {
        try (ObjectStore otherStore = ObjectStores.open("s3://absent-bucket")) {
            assertThatThrownBy(() -> otherStore.list(""))
                    .isExactlyInstanceOf(IOException.class)
                    .hasMessageContaining("s3://absent-bucket/");
        }
    }

    @Test
    void outageIsNoMissingObject() throws IOException, InterruptedException {
        store.put("key", new byte[] {7});
        server.killProcess();
        try {
            assertThatThrownBy(() -> store.get("key")).isExactlyInstanceOf(IOException.class);
        } finally {
            server.restartProcess();
        }
        assertThat(store.get("key")).containsExactly(7);
    }
}
