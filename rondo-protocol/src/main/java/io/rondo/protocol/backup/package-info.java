/** Reads ranges for a backup, and writes the rows of a restore. */
package io.rondo.protocol.backup;
