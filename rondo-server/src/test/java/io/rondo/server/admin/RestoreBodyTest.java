package io.rondo.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.row.Limits;
import io.rondo.protocol.backup.WriteBlocks;
import io.rondo.protocol.row.Write;
import io.rondo.server.backup.RestoreRequest;
import io.rondo.server.format.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreBodyTest {
    @Test
    void rowWithTheLargestKeyAndValueFitsOneRequest() {
        Write row = new Write.Put(new byte[Limits.MAX_REQUEST_BYTES], new byte[Limits.MAX_REQUEST_BYTES]);

        int bodyBytes = Json.encodeLine(new RestoreRequest(WriteBlocks.encode(List.of(row)))).length;

        assertThat(bodyBytes).isLessThan(BodyLimiter.MAX_BODY_BYTES);
    }
}
