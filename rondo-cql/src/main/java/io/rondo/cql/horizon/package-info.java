/** The record of which request outcomes have been deleted. See journal/request-outcomes.md. */
package io.rondo.cql.horizon;
