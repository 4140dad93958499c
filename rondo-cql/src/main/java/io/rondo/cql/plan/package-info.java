/** The contract between request processing and planned statements. */
package io.rondo.cql.plan;
