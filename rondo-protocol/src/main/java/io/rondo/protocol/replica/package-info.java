/** A replica's part in deciding transactions, and in learning and applying what was decided. */
package io.rondo.protocol.replica;
