package io.rondo.protocol.row;

import java.util.List;

/**
 * The rows of a key interval in the form in which a row store keeps them, so that a copy neither decodes nor merges them at its source.
 *
 * @param endKey the exclusive end of the interval
 * @param layers opaque to the engine
 */
public record RowBlocks(byte[] endKey, List<byte[]> layers) {
    public long countBytes() {
        return layers.stream().mapToLong(layer -> layer.length).sum();
    }
}
