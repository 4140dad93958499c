package io.rondo.cql.command;

import static io.rondo.cql.CqlException.invalid;
import static java.util.Objects.requireNonNull;

import com.google.re2j.Pattern;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.RowView;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Constraint;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.CheckRule;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.syntax.Relation.Operator;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.Json;
import io.rondo.cql.type.Literals;
import io.rondo.cql.type.NanValues;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.Values;
import io.rondo.protocol.bytes.ByteView;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link CheckRule} on a column of a suitable type. It compares values as the condition of a write does. */
public final class CompiledRule {
    /** Decoding or parsing text takes a step for so many bytes. */
    private static final int PARSED_BYTES_PER_STEP = 4;

    private static final int MAX_TABLE_BYTES = 2 << 20;
    private static final int MAX_TABLE_COMPILATION_STEPS = 8_000_000;

    private final Column column;
    private final CheckRule rule;

    /** The type of the two sides of the comparison. */
    private final DataType comparedType;

    private final @Nullable ByteView operand;
    private final @Nullable Pattern pattern;

    /** Throws a {@link CqlException} unless {@code rule} applies to {@code column}. */
    public CompiledRule(Column column, CheckRule rule) {
        this.column = column;
        this.rule = rule;
        DataType type = column.type();
        boolean isText = type instanceof NativeType scalar && scalar.isString();
        boolean isLength = rule.kind() == CheckRule.Kind.LENGTH || rule.kind() == CheckRule.Kind.OCTET_LENGTH;
        boolean isApplicable = switch (rule.kind()) {
            case NOT_NULL -> true;
            case VALUE -> type instanceof NativeType && type != NativeType.DURATION;
            case LENGTH, OCTET_LENGTH -> isText || type == NativeType.BLOB;
            case JSON -> isText;
            case REGEXP -> isText && !Comparison.isOrdering(requireNonNull(rule.operator()));
        };
        if (!isApplicable) {
            throw invalid("The constraint %s does not apply to column %s of type %s"
                    .formatted(formatCql(), column.name(), type));
        }
        Expression.Literal literal = rule.operand();
        comparedType = isLength ? NativeType.INT : type;
        pattern = rule.kind() == CheckRule.Kind.REGEXP
                ? Regexps.compilePattern(requireNonNull(literal).text())
                : null;
        operand = literal == null || pattern != null
                ? null
                : ByteView.of(Literals.parseAs(literal, column.name(), comparedType));
    }

    /** The rules of all constraints of {@code table}. Throws a {@link CqlException} once they exceed their limit. */
    public static List<CompiledRule> compileRules(Table table) {
        List<CompiledRule> rules = new ArrayList<>();
        long byteCount = 0;
        for (Column column : table.columns()) {
            for (CheckRule rule : table.getConstraints(column).stream()
                    .flatMap(constraint -> constraint.rules().stream())
                    .distinct()
                    .toList()) {
                rules.add(new CompiledRule(column, rule));
                byteCount += rules.getLast().estimateHeapBytes();
                Limits.check("size in bytes of the compiled constraints of a table", byteCount, MAX_TABLE_BYTES);
            }
        }
        return rules;
    }

    /** Refuses new {@code constraints} of one table whose patterns take too long to compile. Stored ones can exceed this limit. */
    public static void checkCompilationSteps(List<Constraint> constraints) {
        Limits.check(
                "number of steps to compile the regular expressions of a table",
                estimateCompilationSteps(constraints),
                MAX_TABLE_COMPILATION_STEPS);
    }

    static long estimateCompilationSteps(List<Constraint> constraints) {
        return constraints.stream()
                .flatMap(constraint -> constraint.rules().stream())
                .filter(rule -> rule.kind() == CheckRule.Kind.REGEXP)
                .distinct()
                .mapToLong(rule ->
                        Regexps.estimateSteps(requireNonNull(rule.operand()).text()))
                .sum();
    }

    public String formatCql() {
        return rule.formatCql(column.name());
    }

    /** Whether this rule is a lower bound that excludes all values up to the upper bound {@code other}. An equality is both. */
    public boolean contradicts(CompiledRule other) {
        if (operand == null || other.operand == null || rule.kind() != other.rule.kind()) {
            return false;
        }
        Operator lower = requireNonNull(rule.operator());
        Operator upper = requireNonNull(other.rule.operator());
        boolean areBounds = (lower == Operator.EQUAL || Comparison.isLowerBound(lower))
                && upper != Operator.NOT_EQUAL
                && !Comparison.isLowerBound(upper);
        StepCounter steps = createUnlimitedCounter();
        return areBounds && !(compareWithOperand(other.operand, steps) && other.compareWithOperand(operand, steps));
    }

    static StepCounter createUnlimitedCounter() {
        StepCounter steps = new StepCounter();
        steps.reset(Long.MAX_VALUE);
        return steps;
    }

    Column getColumn() {
        return column;
    }

    /** Roughly the bytes that this rule takes on the heap. */
    int estimateHeapBytes() {
        return 256 + (pattern == null ? 0 : Regexps.estimateHeapBytes(pattern));
    }

    /** Returns null if {@code row} satisfies this rule, and otherwise a remark for the error, which may be empty. It shows no value. */
    @Nullable
    String findViolation(RowView row, StepCounter steps) {
        steps.addSteps(ColumnReference.LOOKUP_STEPS);
        ByteView value = row.findValue(column);
        if (rule.kind() != CheckRule.Kind.NOT_NULL) {
            return value == null || testValue(value, steps) ? null : "";
        }
        if (!row.isClusteredRowLive()) {
            return null;
        }
        if (value == null) {
            return "";
        }
        return row.expiresBeforeRow(column) ? ", because the column expires before its row" : null;
    }

    private boolean testValue(ByteView value, StepCounter steps) {
        steps.addCopy(column.isPrimaryKey() ? value.getLength() : 0);
        return switch (rule.kind()) {
            case NOT_NULL -> true;
            case VALUE -> compareWithOperand(value, steps);
            case OCTET_LENGTH -> compareLength(value.getLength(), steps);
            case LENGTH ->
                compareLength(
                        column.type() == NativeType.TEXT
                                ? decodeText(value, steps).length()
                                : value.getLength(),
                        steps);
            case JSON -> Json.isValidDocument(decodeText(value, steps));
            case REGEXP -> {
                steps.addSteps(
                        (1L + value.getLength()) * requireNonNull(pattern).programSize());
                yield Regexps.testMatch(pattern, decodeText(value, steps)) == (rule.operator() == Operator.EQUAL);
            }
        };
    }

    private static String decodeText(ByteView value, StepCounter steps) {
        steps.addSteps(value.getLength() / PARSED_BYTES_PER_STEP);
        return Values.toText(value.toArray());
    }

    private boolean compareLength(int length, StepCounter steps) {
        return compareWithOperand(ByteView.of(Values.ofInt(length)), steps);
    }

    private boolean compareWithOperand(ByteView value, StepCounter steps) {
        steps.addComparison(comparedType, value, requireNonNull(operand));
        ByteView canonical = NanValues.mayContainNan(comparedType)
                ? ByteView.of(NanValues.canonicalizeNan(comparedType, value.toArray()))
                : value;
        return Comparison.test(comparedType, canonical, requireNonNull(rule.operator()), operand);
    }
}
