/** An index with which a scan of one table costs about that table's size. See journal/table-scans.md. */
package io.rondo.storage.index;
