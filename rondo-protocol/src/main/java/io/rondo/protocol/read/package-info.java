/** Linearizable reads that write nothing. */
package io.rondo.protocol.read;
