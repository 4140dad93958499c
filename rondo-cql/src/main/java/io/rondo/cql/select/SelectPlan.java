package io.rondo.cql.select;

import io.rondo.cql.command.InputSizeCheck;
import io.rondo.cql.plan.ColumnSpec;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.plan.Plan;
import io.rondo.cql.term.Bindings;
import io.rondo.protocol.row.Span;
import java.util.List;

/** A planned SELECT. */
public final class SelectPlan implements Plan {
    private final Query query;
    private final List<ColumnSpec> variables;

    public SelectPlan(Query query, List<ColumnSpec> variables) {
        this.query = query;
        this.variables = variables;
    }

    @Override
    public List<ColumnSpec> getVariables() {
        return variables;
    }

    @Override
    public List<Integer> getPartitionKeyIndexes() {
        return query.where().getPartitionKeyIndexes();
    }

    @Override
    public List<ColumnSpec> getResultColumns() {
        return query.selection().columns();
    }

    @Override
    public void execute(Execution execution) {
        Bindings bindings = new Bindings(execution, 0);
        byte[] encodedState = execution.getPagingState();
        PagingState state = encodedState == null
                ? null
                : PagingState.decode(encodedState, query.layout().table().id());
        ResultBuilder builder = new ResultBuilder(query, bindings, execution.getPageSize(), state);
        if (!query.where().namesPartitions()) {
            RowSource source =
                    new ScanSource(query, query.where().bindTokenRange(bindings), execution.getRanges(), state);
            new PageReader(execution, source, builder).start();
            return;
        }
        List<Span> spans = PartitionSource.bindSpans(query, bindings, state);
        PartitionSource source = new PartitionSource(spans, query.isReversed());
        PageReader reader = new PageReader(execution, source, builder);
        if (InputSizeCheck.isNeeded(spans)) {
            InputSizeCheck.run(execution, source.getNextSpans(builder.getRowDemand()), reader::start);
        } else {
            reader.start();
        }
    }
}
