/** The commands that CQL statements become. Any node executes them, without a schema, with the same result. */
package io.rondo.cql.command;
