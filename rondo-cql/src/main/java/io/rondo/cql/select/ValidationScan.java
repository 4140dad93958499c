package io.rondo.cql.select;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.command.RowConstraints;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.row.RowView;
import io.rondo.cql.schema.Constraint;
import io.rondo.cql.schema.Table;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads a table page by page, and stops at the first row that violates a constraint. It holds one page at a time. */
public final class ValidationScan {
    /**
     * A stored row that breaks a constraint.
     *
     * @param constraint its description
     * @param row its primary key, as relations
     */
    public record Violation(Table table, String constraint, String row) {}

    private final Table table;
    private final TableScan scan;
    private final Function<RowView, @Nullable String> validator;
    private volatile @Nullable Violation violation;

    public ValidationScan(Table table, List<Constraint> constraints) {
        this.table = table;
        scan = new TableScan(table);
        validator = requireNonNull(RowConstraints.create(table, constraints)).createValidator();
    }

    /** The first violation in the pages so far. */
    public @Nullable Violation getViolation() {
        return violation;
    }

    /** Completes {@code execution} with a page whose paging state continues the scan. */
    public void scanPage(Execution execution) {
        scan.scanPage(execution, this::testRow);
    }

    private void testRow(RowView row) {
        String constraint = violation == null ? validator.apply(row) : null;
        if (constraint != null) {
            violation = new Violation(table, constraint, TableScan.formatKey(table, row));
        }
    }
}
