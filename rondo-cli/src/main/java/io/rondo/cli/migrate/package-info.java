/** {@code rondo migrate}, which moves a keyspace in from Cassandra. */
package io.rondo.cli.migrate;
