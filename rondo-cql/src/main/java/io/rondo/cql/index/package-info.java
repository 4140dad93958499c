/** The entries of secondary indexes, and the commands that maintain them. See journal/indexes.md. */
package io.rondo.cql.index;
