/**
 * The row store: one RocksDB database per node, and for each event loop a cache and an overlay of the writes that the
 * database does not hold yet.
 */
package io.rondo.storage.rows;
