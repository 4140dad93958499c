package io.rondo.cql.request;

import io.rondo.cql.CqlException;
import io.rondo.cql.type.ColumnSpec;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Matches the values of a request to the variables of a statement. */
final class BoundValues {
    private BoundValues() {}

    static byte[] @Nullable [] bind(List<ColumnSpec> variables, StatementMessage message) {
        if (!message.names.isEmpty()) {
            return bindByName(variables, message);
        }
        checkCount(variables, message.values.length);
        return message.values;
    }

    static void checkCount(List<ColumnSpec> variables, int valueCount) {
        if (variables.size() != valueCount) {
            throw CqlException.invalid("The statement has " + variables.size() + " bind markers, but the request has "
                    + valueCount + " values");
        }
    }

    private static byte[] @Nullable [] bindByName(List<ColumnSpec> variables, StatementMessage message) {
        Map<String, byte @Nullable []> valuesByName = new TreeMap<>();
        for (int index = 0; index < message.values.length; index++) {
            valuesByName.put(message.names.get(index), message.values[index]);
        }
        Set<String> names = variables.stream().map(ColumnSpec::name).collect(Collectors.toCollection(TreeSet::new));
        if (!names.equals(valuesByName.keySet())) {
            throw CqlException.invalid("The statement has the variables " + names + ", but the request has values for "
                    + valuesByName.keySet());
        }
        byte[] @Nullable [] values = new byte[variables.size()][];
        for (int index = 0; index < values.length; index++) {
            values[index] = valuesByName.get(variables.get(index).name());
        }
        return values;
    }
}
