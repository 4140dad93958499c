package io.rondo.server.security;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.X509TrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the TLS handler of one connection. It logs a failed handshake, and ends the connection once the other side's certificate is
 * no longer accepted. That includes a resumed session, for which no trust manager runs.
 */
final class CertificateGuard extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(CertificateGuard.class);

    private final Channel channel;
    private final SSLEngine engine;
    private final HandshakeFailureLog failureLog;
    private final RevocationCheck revocationCheck;
    private final Set<CertificateGuard> guardsWithCertificates;
    private X509Certificate[] chain = {};
    private volatile boolean isRefused;

    /** @param guardsWithCertificates contains this guard while its connection is open and has a certificate of the other side */
    CertificateGuard(
            Channel channel,
            SSLEngine engine,
            HandshakeFailureLog failureLog,
            RevocationCheck revocationCheck,
            Set<CertificateGuard> guardsWithCertificates) {
        this.channel = channel;
        this.engine = engine;
        this.failureLog = failureLog;
        this.revocationCheck = revocationCheck;
        this.guardsWithCertificates = guardsWithCertificates;
    }

    /** Thread-safe. */
    void closeUnlessTrusted(X509TrustManager trustManager) {
        try {
            trustManager.checkClientTrusted(chain, TlsContexts.ANY_KEY_EXCHANGE);
        } catch (CertificateException e) {
            isRefused = true;
            LOGGER.info(
                    "Closing a connection with {}: {}", engine.getPeerHost(), HandshakeFailureLog.describeFailure(e));
            var _ = channel.close();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (isRefused) {
            ReferenceCountUtil.release(message);
        } else {
            context.fireChannelRead(message);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent completion) {
            if (completion.isSuccess()) {
                trackCertificate();
            } else if (completion.cause() instanceof SSLException failure) {
                failureLog.logFailure(engine.getPeerHost(), failure);
            }
        }
        context.fireUserEventTriggered(event);
    }

    /** In TLS 1.3, a client learns that its certificate was refused only after its own handshake has completed. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        Throwable failure = cause.getCause();
        if (failure instanceof SSLHandshakeException || failure instanceof NotSslRecordException) {
            failureLog.logFailure(engine.getPeerHost(), failure);
            var _ = context.close();
        } else {
            context.fireExceptionCaught(cause);
        }
    }

    private void trackCertificate() {
        try {
            chain = Stream.of(engine.getSession().getPeerCertificates())
                    .map(X509Certificate.class::cast)
                    .toArray(X509Certificate[]::new);
        } catch (SSLPeerUnverifiedException _) {
            return;
        }
        // A concurrent revocation either finds this guard in the set, or precedes the check below.
        guardsWithCertificates.add(this);
        channel.closeFuture().addListener(_ -> guardsWithCertificates.remove(this));
        closeUnlessTrusted(revocationCheck);
    }
}
