package io.rondo.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;

class BoundedSslHandlerTest {
    @Test
    void closesAConnectionThatSendsWhileItsHandshakeWaits() throws Exception {
        SSLEngine client = SSLContext.getDefault().createSSLEngine();
        client.setUseClientMode(true);
        ByteBuffer hello = ByteBuffer.allocate(client.getSession().getPacketBufferSize());
        client.wrap(ByteBuffer.allocate(0), hello);
        SSLEngine server = SSLContext.getDefault().createSSLEngine();
        server.setUseClientMode(false);
        EmbeddedChannel channel = new EmbeddedChannel(new BoundedSslHandler(server, _ -> {}));
        channel.writeInbound(Unpooled.wrappedBuffer(hello.flip()));

        int chunkCount = 0;
        for (; chunkCount < 100 && channel.isOpen(); chunkCount++) {
            channel.writeInbound(Unpooled.wrappedBuffer(new byte[64 << 10]));
        }

        assertThat(chunkCount).isEqualTo(3);
    }
}
