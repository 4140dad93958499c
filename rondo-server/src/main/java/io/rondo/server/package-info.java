/** Event loops, client and peer transport, metrics and wiring. */
package io.rondo.server;
