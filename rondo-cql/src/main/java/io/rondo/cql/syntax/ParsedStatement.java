package io.rondo.cql.syntax;

/** A statement, and the number of its bind markers and tokens. */
public record ParsedStatement(Statement statement, int markerCount, int tokenCount, String redactedText) {
    /** The heap size of ANTLR's parse tree. */
    public static final int PARSING_BYTES_PER_TOKEN = 512;

    private static final int HEAP_BYTES_PER_TOKEN = 128;

    /** The size of the syntax tree, and of the part of its plan that does not depend on the schema, without long constants. */
    public long estimateHeapBytes() {
        return (long) tokenCount * HEAP_BYTES_PER_TOKEN;
    }
}
