/**
 * The write-ahead log that all event loops of a node share. It has no threads of its own and reaches the disk only
 * through {@link io.rondo.storage.journal.JournalDirectory}.
 */
package io.rondo.storage.journal;
