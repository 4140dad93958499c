package io.rondo.protocol.state;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.codec.TxnCodec;
import io.rondo.protocol.host.Journal.Attachment;
import io.rondo.protocol.message.OutcomeCodec;
import io.rondo.protocol.message.StoreOutcome;
import io.rondo.protocol.txn.Definition;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The definition or whole outcome of a transaction over several tokens, which every engine with one of them journals. */
final class TxnAttachments {
    private static final int DEFINITION = 0;
    private static final int OUTCOME = 1;

    private TxnAttachments() {}

    static @Nullable Attachment tryCreate(@Nullable Definition definition, @Nullable StoreOutcome outcome) {
        if (outcome != null) {
            long resultBytes = outcome.results().stream()
                    .mapToLong(result -> result.length)
                    .sum();
            return create(
                    outcome, outcome.countBytes() + resultBytes, buffer -> outcome.writeTo(buffer.writeByte(OUTCOME)));
        }
        return definition == null || definition.tokens().length == 1
                ? null
                : create(
                        definition,
                        definition.countBytes(),
                        buffer -> TxnCodec.writeDefinition(buffer.writeByte(DEFINITION), definition));
    }

    static Object decodeValue(ByteReader buffer) {
        return buffer.readByte() == DEFINITION ? TxnCodec.readDefinition(buffer) : OutcomeCodec.readOutcome(buffer);
    }

    private static Attachment create(Object value, long byteCount, Consumer<ByteWriter> encoder) {
        return new Attachment(value, byteCount, output -> {
            ByteWriter buffer = new ByteWriter();
            encoder.accept(buffer);
            buffer.copyTo(output);
        });
    }
}
