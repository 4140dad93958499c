/** A workload of CQL statements, which runs the production code of request IDs, expiry, scans and the sweep. */
package io.rondo.simulator.cql;
