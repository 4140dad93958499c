package io.rondo.cli.shell;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.cql.ColumnDefinitions;
import com.datastax.oss.driver.api.core.detach.AttachmentPoint;
import com.datastax.oss.driver.api.core.metadata.schema.ColumnMetadata;
import com.datastax.oss.driver.api.core.type.DataTypes;
import com.datastax.oss.driver.internal.core.cql.DefaultColumnDefinition;
import com.datastax.oss.driver.internal.core.cql.DefaultColumnDefinitions;
import com.datastax.oss.driver.internal.core.metadata.schema.DefaultColumnMetadata;
import com.datastax.oss.protocol.internal.response.result.ColumnSpec;
import io.rondo.cql.type.NativeType;
import java.util.List;
import org.junit.jupiter.api.Test;

class CopyTargetTest {
    @Test
    void refusesAVariableOfAnotherTypeThanItsColumn() {
        CqlIdentifier name = CqlIdentifier.fromInternal("coins");
        List<ColumnMetadata> columns = List.of(new DefaultColumnMetadata(name, name, name, DataTypes.DOUBLE, false));

        CopyTarget.checkColumns(columns, createVariables(NativeType.DOUBLE));
        assertThatThrownBy(() -> CopyTarget.checkColumns(columns, createVariables(NativeType.BIGINT)))
                .hasMessageContaining("type of column coins");
    }

    private static ColumnDefinitions createVariables(NativeType type) {
        ColumnSpec spec = new ColumnSpec("game", "wallets", "coins", 0, type.toRawType());
        return DefaultColumnDefinitions.valueOf(List.of(new DefaultColumnDefinition(spec, AttachmentPoint.NONE)));
    }
}
