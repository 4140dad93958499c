/** WHERE clauses: the partitions, slices and filters that they select. */
package io.rondo.cql.where;
