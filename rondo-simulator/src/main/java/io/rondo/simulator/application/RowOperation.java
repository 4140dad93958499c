package io.rondo.simulator.application;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.protocol.internal.response.result.Rows;
import io.rondo.simulator.driver.Call;
import io.rondo.simulator.driver.DriverRequest;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A statement on one row, whose state is one number: a value, a counter or the length of a list. It is 0 if the row is absent.
 *
 * @param expected the state on which a condition holds
 * @param value the new state, unless the statement increments it
 */
record RowOperation(Type type, int expected, int value) {
    /** In each text, {@code P} and {@code R} are the partition and row, and {@code E} and {@code V} the components of the operation. */
    enum Type {
        UPDATE("UPDATE %s SET v = :V WHERE p = :P AND r = :R"),
        INSERT("INSERT INTO %s (p, r, v) VALUES (:P, :R, :V)"),
        DELETE("DELETE FROM %s WHERE p = :P AND r = :R"),
        DELETE_RANGE("DELETE FROM %s WHERE p = :P AND r >= :R AND r <= :R"),
        TRUNCATE("TRUNCATE %s"),
        INSERT_IF("INSERT INTO %s (p, r, v) VALUES (:P, :R, :V) IF NOT EXISTS"),
        UPDATE_IF("UPDATE %s SET v = :V WHERE p = :P AND r = :R IF v = :E"),
        DELETE_IF("DELETE FROM %s WHERE p = :P AND r = :R IF v = :E"),
        INCREMENT("UPDATE %s SET v = v + 1 WHERE p = :P AND r = :R"),
        APPEND("UPDATE %s SET v = v + [0] WHERE p = :P AND r = :R"),
        SELECT("SELECT v FROM %s WHERE p = :P AND r = :R");

        private final String template;

        Type(String template) {
            this.template = template;
        }
    }

    static final int ABSENT = 0;
    static final RowOperation READ = of(Type.SELECT);

    private static final Pattern MARKER = Pattern.compile(":[PREV]");

    static RowOperation of(Type type) {
        return new RowOperation(type, ABSENT, ABSENT);
    }

    boolean isConditional() {
        return type == Type.INSERT_IF || type == Type.UPDATE_IF || type == Type.DELETE_IF;
    }

    boolean isIncrement() {
        return type == Type.INCREMENT || type == Type.APPEND;
    }

    boolean isIdempotent() {
        return !isConditional() && !isIncrement();
    }

    boolean appliesTo(int state) {
        return !isConditional() || state == expected;
    }

    /** The state after this write. */
    int applyWrite(int state) {
        if (isIncrement()) {
            return state + 1;
        }
        return appliesTo(state) ? value : state;
    }

    Call createCall(RowKey row, Call.Form form, boolean isMarkedIdempotent) {
        Map<String, Integer> valuesByMarker =
                Map.of(":P", row.partition(), ":R", row.row(), ":E", expected, ":V", value);
        Matcher markers = MARKER.matcher(type.template.formatted(row.table()));
        List<Integer> values = markers.results()
                .map(marker -> requireNonNull(valuesByMarker.get(marker.group())))
                .toList();
        return new Call(markers.replaceAll("?"), values, form, isMarkedIdempotent);
    }

    /** The state that a successful {@link #READ} has returned. */
    static int decodeState(DriverRequest read) {
        List<ByteBuffer> row =
                ((Rows) requireNonNull(read.findResponse())).getData().peek();
        if (row == null) {
            return ABSENT;
        }
        ByteBuffer cell = row.getFirst();
        return cell.remaining() == Long.BYTES ? (int) cell.getLong(cell.position()) : cell.getInt(cell.position());
    }

    /** The column {@code [applied]} of a successful conditional write. */
    static boolean decodeApplied(DriverRequest write) {
        ByteBuffer cell = ((Rows) requireNonNull(write.findResponse()))
                .getData()
                .element()
                .getFirst();
        return cell.get(cell.position()) != 0;
    }
}
