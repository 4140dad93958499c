/** Decides whether a request starts, waits or is refused. */
package io.rondo.protocol.admission;
