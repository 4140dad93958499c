/** What an engine contributes to the archive: the final outcomes of its ranges, and scans of their rows. */
package io.rondo.protocol.archive;
