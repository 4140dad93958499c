/**
 * What the server or the simulator supplies to one engine. The engine calls these interfaces from its event loop, and
 * every callback must run on that loop, followed by a call of {@code Engine.poll}.
 */
package io.rondo.protocol.host;
