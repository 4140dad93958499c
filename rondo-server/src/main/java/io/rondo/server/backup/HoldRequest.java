package io.rondo.server.backup;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.rondo.server.format.Json;
import java.io.IOException;

/**
 * The body of {@code POST /admin/backup/hold}.
 *
 * @param roundTripMicros between the sender and the quorum that it waits for
 */
public record HoldRequest(long holdId, long roundTripMicros) {
    public static HoldRequest parse(byte[] body) throws IOException {
        ObjectNode request = Json.MAPPER.readValue(body, ObjectNode.class);
        // The command of release 0.6.0 omits this property.
        request.putIfAbsent("round_trip_micros", request.numberNode(0));
        return Json.MAPPER.treeToValue(request, HoldRequest.class);
    }
}
