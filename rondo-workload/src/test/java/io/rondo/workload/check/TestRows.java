package io.rondo.workload.check;

import com.datastax.oss.driver.api.core.ProtocolVersion;
import com.datastax.oss.driver.api.core.cql.ColumnDefinition;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.detach.AttachmentPoint;
import com.datastax.oss.driver.api.core.type.codec.TypeCodec;
import com.datastax.oss.driver.api.core.type.codec.registry.CodecRegistry;
import com.datastax.oss.driver.internal.core.cql.DefaultColumnDefinition;
import com.datastax.oss.driver.internal.core.cql.DefaultColumnDefinitions;
import com.datastax.oss.driver.internal.core.cql.DefaultRow;
import com.datastax.oss.protocol.internal.response.result.ColumnSpec;
import com.datastax.oss.protocol.internal.response.result.RawType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Builds driver rows from Java values. */
public final class TestRows {
    private TestRows() {}

    public static Row createRow(Object... values) {
        List<ColumnDefinition> columns = new ArrayList<>();
        List<ByteBuffer> data = new ArrayList<>();
        for (Object value : values) {
            TypeCodec<Object> codec = CodecRegistry.DEFAULT.codecFor(value);
            RawType type = RawType.PRIMITIVES.get(codec.getCqlType().getProtocolCode());
            columns.add(new DefaultColumnDefinition(
                    new ColumnSpec("test", "test", "c" + data.size(), data.size(), type), AttachmentPoint.NONE));
            data.add(codec.encode(value, ProtocolVersion.V4));
        }
        return new DefaultRow(DefaultColumnDefinitions.valueOf(columns), data);
    }
}
