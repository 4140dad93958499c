package io.rondo.cql.write;

import io.rondo.cql.bytes.Writers;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaCodec;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;

/**
 * The inputs of an answer besides the request and its returned rows. Stored in outcomes, so the encoding and the order of evaluation are
 * storage formats.
 *
 * @param definitions an encoded {@link Schema} with the tables and types that the request names
 * @param volatileValues see {@link io.rondo.cql.term.VolatileValues}
 */
record ResultContext(byte[] definitions, List<byte[]> volatileValues) {
    static ResultContext decode(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        return new ResultContext(reader.readBytes(), reader.readList(ByteReader::readBytes));
    }

    byte[] encode() {
        return Writers.releaseToArray(
                Writers.takeScratch().writeBytes(definitions).writeList(volatileValues, ByteWriter::writeBytes));
    }

    Schema decodeSchema() {
        return new SchemaCodec().decode(definitions);
    }
}
