/** The deterministic functions and operators, which coordinators and commands share. */
package io.rondo.cql.function;
