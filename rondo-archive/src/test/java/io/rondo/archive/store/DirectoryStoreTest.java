package io.rondo.archive.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryStoreTest extends ObjectStoreContract {
    @Override
    String createEmptyLocation() {
        return "file://" + directory.resolve("game archive");
    }

    @Test
    void refusesAKeyOutsideItsDirectory() {
        assertThatThrownBy(() -> store.delete("../source")).hasMessageContaining("is outside");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/var/archive", "file://archive", "s3://", "s3://Bucket/a", "gs://bucket/a"})
    void refusesAnInvalidLocation(String location) {
        assertThatThrownBy(() -> ObjectStores.open(location)).hasMessageContaining("expected file:///path");
    }
}
