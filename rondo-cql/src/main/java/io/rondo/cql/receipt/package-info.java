/**
 * The receipts by which release 0.6.0 recognizes copies of writes. They are used only during an upgrade from that release, so the next
 * one can delete this package once no journal holds its command.
 */
package io.rondo.cql.receipt;
