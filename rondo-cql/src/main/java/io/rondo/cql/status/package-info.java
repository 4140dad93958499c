/** The queries for the status of a request. */
package io.rondo.cql.status;
