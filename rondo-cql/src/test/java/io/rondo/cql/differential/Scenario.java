package io.rondo.cql.differential;

import java.util.List;
import java.util.stream.Stream;

/** A table and a sequence of statements on it, both determined by a seed. */
record Scenario(TableSample table, List<GeneratedStatement> statements) {
    static Scenario generate(long seed, int statementCount) {
        Chooser chooser = new Chooser(seed);
        TableSample table = TableSample.generate("t" + seed, chooser);
        WriteGenerator writes = new WriteGenerator(table, chooser);
        SelectGenerator selects = new SelectGenerator(table, chooser);
        return new Scenario(
                table,
                Stream.generate(() ->
                                new GeneratedStatement(chooser.isChosen(55) ? writes.generate() : selects.generate()))
                        .limit(statementCount)
                        .toList());
    }
}
