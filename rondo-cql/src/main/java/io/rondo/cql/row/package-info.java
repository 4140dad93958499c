/** The stored form of CQL rows: one key-value pair for each row, and one for the static columns of a partition. */
package io.rondo.cql.row;
