/** Writes this node's share of the archive, and reports its state. */
package io.rondo.server.archive;
