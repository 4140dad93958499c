/** The services that every part of an engine uses: timers, output and failure detection. */
package io.rondo.protocol.runtime;
