# G6: connections without credentials exhausted the heap of a TLS node

- **Found by** a tester (a model), on release 0.5.0.
- **Symptom.** 500 connections that sent a ClientHello and then zeros stopped a node with 512 MiB.
- **Cause.** Netty buffers all input while a step of the handshake waits in its executor.
- **Fix.** `BoundedSslHandler` closes a connection that sends more with 128 KiB buffered.
- **Test.** `BoundedSslHandlerTest`.
- **Cost.** None.
