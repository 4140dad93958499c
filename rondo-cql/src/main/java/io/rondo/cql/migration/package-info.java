/** Copies tables from a Cassandra cluster that no longer takes writes, while clients already use them. See journal/migration.md. */
package io.rondo.cql.migration;
