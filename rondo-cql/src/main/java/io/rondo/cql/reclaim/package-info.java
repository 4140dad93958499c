/** Frees the space of expired outcomes, expired rows and retired tables, in the background. */
package io.rondo.cql.reclaim;
