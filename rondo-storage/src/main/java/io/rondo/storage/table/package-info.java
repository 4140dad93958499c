/**
 * Reads single tokens from RocksDB's table files without RocksDB, whose lookups block a thread for each block. Whatever these
 * classes cannot read, damage included, is left to RocksDB. See journal/cache-misses.md.
 */
package io.rondo.storage.table;
