/**
 * The row store: one RocksDB database per node, and for each event loop a cache and the buffers of the writes that the
 * database lacks.
 */
package io.rondo.storage.rows;
