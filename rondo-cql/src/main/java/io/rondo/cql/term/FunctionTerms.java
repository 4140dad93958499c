package io.rondo.cql.term;

import io.rondo.cql.CqlException;
import io.rondo.cql.command.FunctionCall;
import io.rondo.cql.command.Operand;
import io.rondo.cql.function.ScalarFunction;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.Numbers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies a {@link ScalarFunction} to terms: in the command if one of them is deferred, and otherwise at the coordinator. */
final class FunctionTerms {
    private FunctionTerms() {}

    static Term compileCall(ScalarFunction function, Term argument) {
        return argument.isDeferred()
                ? deferCall(function, List.of(argument))
                : argument.map(
                        function.resultType(),
                        value -> function.apply(Collections.<byte @Nullable []>singletonList(value), false));
    }

    /** As {@link #compileCall}, for an operator or a cast, whose errors pass through {@link Bindings#reportError}. */
    static Term compileOperator(ScalarFunction function, List<Term> operands) {
        if (operands.stream().anyMatch(Term::isDeferred)) {
            return deferCall(function, operands);
        }
        return new Term(function.resultType(), bindings -> {
            List<byte @Nullable []> values = new ArrayList<>(operands.size());
            for (Term operand : operands) {
                values.add(operand.evaluateOperand(bindings, !function.isOperator()));
            }
            try {
                return function.apply(values, bindings.isOverflowChecked());
            } catch (CqlException e) {
                return reportFailure(function, values, e, bindings);
            }
        });
    }

    static Term deferCall(ScalarFunction function, List<Term> arguments) {
        return Term.defer(function.resultType(), bindings -> new FunctionCall(function, bindAll(arguments, bindings)));
    }

    static List<Operand> bindAll(List<Term> terms, Bindings bindings) {
        List<Operand> operands = new ArrayList<>(terms.size());
        for (Term term : terms) {
            operands.add(term.bind(bindings));
        }
        return operands;
    }

    /** Returns a placeholder that is never stored, so that the rest of the write can be bound. */
    private static byte @Nullable [] reportFailure(
            ScalarFunction function, List<byte @Nullable []> values, CqlException error, Bindings bindings) {
        byte[] placeholder = null;
        CqlException reported = error;
        try {
            placeholder = function.apply(values, false);
        } catch (CqlException e) {
            if (function.isNumericOperator()) {
                placeholder = Numbers.convert(NativeType.TINYINT, new byte[] {1}, (NativeType) function.resultType());
                reported = new FunctionFailureException(
                        e.getMessage(),
                        String.valueOf(function.getOperator()),
                        function.argumentTypes().stream()
                                .map(DataType::toString)
                                .toList());
            }
        }
        bindings.reportError(reported);
        return placeholder;
    }
}
