package io.rondo.server.loop;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.rondo.storage.linux.SystemCall;
import java.io.IOException;

/** An eventfd with which the kernel ends a loop's wait. It is edge-triggered, so the loop never has to read it. */
record CompletionSignal(@Override FileDescriptor fd) implements EpollIoHandle {
    private static final int EFD_CLOEXEC = 0x80000;

    /** Returns the descriptor, which {@code io} closes when it shuts down. Call on the thread of {@code io}. */
    static int register(IoEventLoop io) throws IOException {
        int descriptor = (int) SystemCall.checkResult(SystemCall.EVENTFD2.call(0, EFD_CLOEXEC), "eventfd");
        io.register(new CompletionSignal(new FileDescriptor(descriptor)))
                .syncUninterruptibly()
                .getNow()
                .submit(EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLET));
        return descriptor;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {}

    @Override
    public void close() throws IOException {
        fd.close();
    }
}
