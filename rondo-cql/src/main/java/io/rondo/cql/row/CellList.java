package io.rondo.cql.row;

import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.IntFunction;

/** A read-only list that decodes a cell on each access. */
public final class CellList extends AbstractList<Cell> implements RandomAccess {
    private final int size;
    private final IntFunction<Cell> decoder;

    public CellList(int size, IntFunction<Cell> decoder) {
        this.size = size;
        this.decoder = decoder;
    }

    @Override
    public Cell get(int index) {
        return decoder.apply(Objects.checkIndex(index, size));
    }

    @Override
    public int size() {
        return size;
    }
}
