/** The threads that run sockets and engines. */
package io.rondo.server.loop;
