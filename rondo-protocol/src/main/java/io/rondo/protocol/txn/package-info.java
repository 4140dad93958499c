/** The immutable values that describe a transaction. */
package io.rondo.protocol.txn;
