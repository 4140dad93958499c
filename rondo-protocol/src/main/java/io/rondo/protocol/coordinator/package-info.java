/** Batches client commands into transactions and commits them. */
package io.rondo.protocol.coordinator;
