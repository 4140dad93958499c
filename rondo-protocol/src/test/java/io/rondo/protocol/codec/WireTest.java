package io.rondo.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class WireTest {
    @Property
    void varintSurvivesRoundTrip(@ForAll long value) {
        ByteBuf buffer = Unpooled.buffer();
        Wire.writeVarint(buffer, value);

        assertThat(Wire.readVarint(buffer)).isEqualTo(value);
        assertThat(buffer.isReadable()).isFalse();
    }

    @Test
    void lengthBeyondInputIsRefusedBeforeAllocation() {
        ByteBuf buffer = Unpooled.buffer();
        Wire.writeVarint(buffer, Integer.MAX_VALUE);

        assertThatThrownBy(() -> Wire.readBytes(buffer)).hasMessageContaining("exceeds the 0 remaining bytes");
    }
}
