/** The data directory: its lock, its identity, and the evidence that it was not rolled back. */
package io.rondo.server.disk;
