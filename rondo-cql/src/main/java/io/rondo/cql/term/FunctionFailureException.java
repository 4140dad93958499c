package io.rondo.cql.term;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import io.rondo.cql.CqlException;
import java.util.List;

/** An operator is undefined for its operands. Nothing was applied. */
public final class FunctionFailureException extends CqlException {
    private final String function;
    private final List<String> argumentTypes;

    FunctionFailureException(String message, String function, List<String> argumentTypes) {
        super(ErrorCode.FUNCTION_FAILURE, message);
        this.function = function;
        this.argumentTypes = argumentTypes;
    }

    public String getFunction() {
        return function;
    }

    public List<String> getArgumentTypes() {
        return argumentTypes;
    }
}
