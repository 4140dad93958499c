package io.rondo.cql.request;

import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import io.rondo.cql.CqlException;
import io.rondo.cql.plan.ColumnSpec;
import io.rondo.cql.plan.Execution;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Matches the values of a request to the variables of a statement. */
final class BoundValues {
    private BoundValues() {}

    static byte[] @Nullable [] bind(List<ColumnSpec> variables, QueryOptions options) {
        if (!options.namedValues.isEmpty()) {
            return bindByName(variables, options.namedValues);
        }
        checkCount(variables, options.positionalValues);
        return toArrays(options.positionalValues);
    }

    static void checkCount(List<ColumnSpec> variables, List<ByteBuffer> values) {
        if (variables.size() != values.size()) {
            throw CqlException.invalid("The statement has " + variables.size() + " bind markers, but the request has "
                    + values.size() + " values");
        }
    }

    static byte[] @Nullable [] toArrays(List<ByteBuffer> values) {
        byte[] @Nullable [] arrays = new byte[values.size()][];
        for (int index = 0; index < arrays.length; index++) {
            arrays[index] = toArray(values.get(index));
        }
        return arrays;
    }

    /** The frame decoder wraps a whole new array for each value, so nothing is copied. */
    @SuppressWarnings({"ReferenceEquality", "ByteBufferBackingArray"})
    static byte @Nullable [] toArray(@Nullable ByteBuffer value) {
        if (value == null) {
            return null;
        }
        return value == ProtocolConstants.UNSET_VALUE ? Execution.UNSET : value.array();
    }

    private static byte[] @Nullable [] bindByName(List<ColumnSpec> variables, Map<String, ByteBuffer> namedValues) {
        Map<String, ByteBuffer> values = new HashMap<>(namedValues);
        Set<String> names = variables.stream().map(ColumnSpec::name).collect(Collectors.toCollection(TreeSet::new));
        if (!names.equals(values.keySet())) {
            throw CqlException.invalid("The statement has the variables " + names + ", but the request has values for "
                    + new TreeSet<>(values.keySet()));
        }
        return toArrays(
                variables.stream().map(variable -> values.get(variable.name())).toList());
    }
}
