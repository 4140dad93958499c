/** CQL grammar, types, schema, planning and deterministic evaluation. */
package io.rondo.cql;
