/** Stops a driver's copies of {@code TRUNCATE} and of statements on the schema or the roles. See docs/resends.md. */
package io.rondo.cql.metadata;
