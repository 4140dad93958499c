/** Finds out, or settles, the fate of transactions that block others. */
package io.rondo.protocol.recovery;
