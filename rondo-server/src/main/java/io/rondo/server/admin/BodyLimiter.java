package io.rondo.server.admin;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.rondo.server.security.UnauthenticatedConnections;
import java.util.concurrent.Semaphore;

/**
 * Decides from the head of a request whether its body may be buffered. Otherwise it passes on an {@link HttpAnswer} as a user
 * event, and discards the rest of the connection's input.
 */
final class BodyLimiter extends ChannelInboundHandlerAdapter {
    /** Fits the largest row of a restore: 16 MiB each of key and value, in Base64. */
    static final int MAX_BODY_BYTES = 48 << 20;

    private final Semaphore nodeBytes;
    private int reservedBytes;
    private boolean isRefused;

    /** @param nodeBytes the budget for the partly received bodies of all connections */
    BodyLimiter(Semaphore nodeBytes) {
        this.nodeBytes = nodeBytes;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof HttpRequest head && !isRefused) {
            admitRequest(context, head);
        }
        if (isRefused) {
            ReferenceCountUtil.release(message);
            return;
        }
        if (message instanceof LastHttpContent) {
            releaseBytes();
        }
        context.fireChannelRead(message instanceof HttpContent part ? copyToHeap(part) : message);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        releaseBytes();
    }

    private void admitRequest(ChannelHandlerContext context, HttpRequest head) {
        boolean isAuthenticated = HttpInitializer.isAuthenticated(context.channel());
        if (isAuthenticated) {
            UnauthenticatedConnections.markAuthenticated(context.channel());
        }
        int bodyBytes = getMaxBodyLength(head);
        if (bodyBytes > 0 && !isAuthenticated) {
            refuse(context, HttpInitializer.CERTIFICATE_REQUIRED);
        } else if (nodeBytes.tryAcquire(bodyBytes)) {
            reservedBytes += bodyBytes;
        } else {
            refuse(context, HttpInitializer.TOO_MANY_REQUESTS);
        }
    }

    private static int getMaxBodyLength(HttpRequest head) {
        if (head.decoderResult().isFailure()) {
            return 0;
        }
        return HttpUtil.isTransferEncodingChunked(head)
                ? MAX_BODY_BYTES
                : Math.clamp(HttpUtil.getContentLength(head, 0L), 0, MAX_BODY_BYTES);
    }

    /** A short part would otherwise retain a whole receive buffer. */
    private static HttpContent copyToHeap(HttpContent part) {
        if (!part.content().isReadable()) {
            return part;
        }
        HttpContent copy = part.replace(Unpooled.copiedBuffer(part.content()));
        part.release();
        return copy;
    }

    private void refuse(ChannelHandlerContext context, HttpAnswer answer) {
        isRefused = true;
        context.fireUserEventTriggered(answer);
    }

    private void releaseBytes() {
        nodeBytes.release(reservedBytes);
        reservedBytes = 0;
    }
}
