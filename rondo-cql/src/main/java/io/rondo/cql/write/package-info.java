/** Plans INSERT, UPDATE, DELETE, BATCH and BEGIN TRANSACTION, each of which runs as one command. */
package io.rondo.cql.write;
