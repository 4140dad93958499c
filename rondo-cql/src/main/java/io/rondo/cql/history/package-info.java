/** The recent writes of a token, and the deterministic check of a write against them. See docs/resends.md. */
package io.rondo.cql.history;
