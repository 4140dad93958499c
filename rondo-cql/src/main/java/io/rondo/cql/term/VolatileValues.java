package io.rondo.cql.term;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The results of the calls such as {@code now()} in one binding of a write, in the order of their evaluation. */
public final class VolatileValues {
    private final List<byte[]> values;
    private int nextIndex;
    private int derivedKeyCount;

    /** The first calls return {@code recorded}. */
    public VolatileValues(List<byte[]> recorded) {
        values = new ArrayList<>(recorded);
    }

    public List<byte[]> getValues() {
        return values;
    }

    /** Numbers the calls that {@link DerivedKeys} evaluates. */
    int takeDerivedKeyIndex() {
        return derivedKeyCount++;
    }

    byte[] takeNext(Supplier<byte[]> generator) {
        if (nextIndex == values.size()) {
            values.add(generator.get());
        }
        return values.get(nextIndex++);
    }
}
